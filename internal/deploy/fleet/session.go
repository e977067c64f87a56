package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"pinegate.example/cordon/internal/deploy/keybackup"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/updater"
	"pinegate.example/cordon/internal/monitor"
)

const (
	pollPeriod = 50 * time.Millisecond
	// firstNoticeDelay and noticePeriod space the lines that say what a step is waiting for.
	firstNoticeDelay, noticePeriod = 3 * time.Second, 10 * time.Second
	maxNodeTextBytes               = 2000
)

// Options are the inputs of Push and CollectStates.
type Options struct {
	// Sources are the operator host's nodes.
	Sources []monitor.Source
	// SkippedNodes names those that are neither contacted nor awaited.
	SkippedNodes []string
	// Timeout bounds each wait for one node.
	Timeout time.Duration
	// Output receives a line for each finished node, and for each long wait.
	Output io.Writer
}

// target is one node of the operator host.
type target struct {
	monitor.Source
	name    string
	updater updater.Client
}

// session is one call of Push or CollectStates.
type session struct {
	Options
	outputMutex               sync.Mutex
	finishedCount, totalCount int
	// replacedNodes is the result of listReplacedNodes.
	replacedNodes []string
}

func (s *session) listTargets() (targets []*target, _ error) {
	if s.Timeout <= 0 || s.Timeout > updater.MaxTimeout {
		return nil, fmt.Errorf("the timeout is %s, but must be positive and at most %s", s.Timeout, updater.MaxTimeout)
	}
	for _, source := range s.Sources {
		targets = append(targets, &target{source, source.Node.FormatName(source.Company), updater.Client{HTTPClient: source.Client, BaseURL: source.BaseURL}})
	}
	for _, name := range s.SkippedNodes {
		if !slices.ContainsFunc(targets, func(t *target) bool { return t.name == name }) {
			return nil, fmt.Errorf("cannot skip %q, which is not a node of this operator host", name)
		}
	}
	return slices.DeleteFunc(targets, func(t *target) bool { return slices.Contains(s.SkippedNodes, t.name) }), nil
}

func (s *session) reportFinished(t *target, text string) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.finishedCount++
	_, _ = fmt.Fprintf(s.Output, "[%d/%d] %s: %s\n", s.finishedCount, s.totalCount, t.name, sanitizeText(text))
}

func (s *session) reportWait(cause error) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	_, _ = fmt.Fprintf(s.Output, "Waiting: %s\n", sanitizeText(cause.Error()))
}

// retryStep calls runStep until it succeeds, returns an updater.RefusalError, or has failed for timeout.
func (s *session) retryStep(ctx context.Context, timeout time.Duration, runStep func() error) error {
	deadline, noticeTime := time.Now().Add(timeout), time.Now().Add(firstNoticeDelay)
	for {
		err := runStep()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if _, isRefusal := errors.AsType[*updater.RefusalError](err); isRefusal || time.Now().After(deadline) {
			return errors.New(sanitizeText(err.Error()))
		}
		if time.Now().After(noticeTime) {
			s.reportWait(err)
			noticeTime = time.Now().Add(noticePeriod)
		}
		time.Sleep(pollPeriod)
	}
}

// retryOnNode is retryStep for requests to t, whose name it adds to each error.
func (s *session) retryOnNode(ctx context.Context, t *target, timeout time.Duration, runStep func() error) error {
	return s.retryStep(ctx, timeout, func() error {
		if err := runStep(); err != nil {
			return fmt.Errorf("%s: %w", t.name, err)
		}
		return nil
	})
}

// collectFiles writes the state of t to statePath, and its key backup to NODE.keys beside that. note says if it has none.
func (s *session) collectFiles(ctx context.Context, t *target, statePath string) (note string, _ error) {
	var state, keys []byte
	if err := s.retryOnNode(ctx, t, s.Timeout, func() (err error) {
		if state, err = t.updater.FetchState(ctx); err == nil {
			keys, err = t.updater.FetchKeyBackup(ctx)
		}
		return err
	}); err != nil {
		return "", err
	}
	if err := nodestate.SaveEncoded(statePath, state, t.Node); err != nil {
		return "", fmt.Errorf("%s: write %s: %w", t.name, statePath, err)
	}
	if len(keys) == 0 {
		return " (no key backup: its machine lacks " + updater.RecoveryKeyName + ")", nil
	}
	if err := keybackup.ReplaceNodeKeys(filepath.Join(filepath.Dir(statePath), t.name+keybackup.Suffix), keys); err != nil {
		return "", fmt.Errorf("%s: write its key backup: %w", t.name, err)
	}
	return "", nil
}

// sanitizeText makes text from a node fit for one line of a terminal.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsGraphic(character) {
			return character
		}
		return ' '
	}, strings.ReplaceAll(text[:min(len(text), maxNodeTextBytes)], "\n", "; "))
}
