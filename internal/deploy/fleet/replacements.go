package fleet

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/nodestate"
)

// The updates of a replacement mark its node, which has a bundle instead of an update, and may start before or after the push.

// listReplacedNodes returns the marked names, with repetitions.
func listReplacedNodes(updatesDirectory string) (names []string) {
	markers, _ := fs.Glob(os.DirFS(updatesDirectory), "*/*"+envelope.ReplacedSuffix) // The pattern is valid.
	for _, marker := range markers {
		names = append(names, strings.TrimSuffix(filepath.Base(marker), envelope.ReplacedSuffix))
	}
	return names
}

// omitAbsentReplacements returns targets without the replaced nodes that do not answer.
func (s *session) omitAbsentReplacements(ctx context.Context, targets []*target) []*target {
	return slices.DeleteFunc(targets, func(t *target) bool {
		if !slices.Contains(s.replacedNodes, t.name) {
			return false
		}
		_, err := fetchStatus(ctx, t)
		if err != nil {
			_, _ = fmt.Fprintf(s.Output, "Continuing without %s, which is being replaced.\n", t.name)
		}
		return err != nil
	})
}

// collectReplacements writes the state and the key backup of each replaced node among targets.
func (s *session) collectReplacements(ctx context.Context, targets []*target, updatesDirectory string) error {
	for _, t := range targets {
		if !slices.Contains(s.replacedNodes, t.name) {
			continue
		}
		note, err := s.collectFiles(ctx, t, filepath.Join(updatesDirectory, t.name, nodestate.FileName))
		if err != nil {
			return err
		}
		s.reportFinished(t, "it needs no update"+note)
	}
	return nil
}
