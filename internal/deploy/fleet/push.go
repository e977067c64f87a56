package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/updater"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
)

// minInstallBytesPerSecond is the slowest rate at which a node decrypts, stores and verifies imported records without a timeout.
const minInstallBytesPerSecond = 10 << 20

// delivery is an update that its node has yet to confirm.
type delivery struct {
	*target
	directory string
	sealed    *envelope.Envelope
	// timeout is Options.Timeout plus the time to install the imported records.
	timeout time.Duration
	// isStarted means that an earlier call has made the node apply it.
	isStarted bool
}

// Push applies the updates in updatesDirectory that are for the nodes of options, and replaces each with its node's state and key backup.
// It works on all clusters at once, stops at the first failure, and returns the number of nodes that have their update.
func Push(ctx context.Context, options Options, updatesDirectory string) (updatedCount int, _ error) {
	s := &session{Options: options}
	targets, err := s.listTargets()
	if err != nil {
		return 0, err
	}
	lockFile, err := os.Open(updatesDirectory)
	if err != nil {
		return 0, err
	}
	defer func() { _ = lockFile.Close() }()
	if err := syscall.Flock(int(lockFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return 0, fmt.Errorf("another command is using %s: %w", updatesDirectory, err)
	}
	s.replacedNodes = listReplacedNodes(updatesDirectory)
	targets = s.omitAbsentReplacements(ctx, targets)
	deliveries, err := s.loadDeliveries(targets, updatesDirectory)
	if err == nil {
		err = s.findStartedDeliveries(ctx, deliveries)
	}
	if err != nil {
		return s.finishedCount, err
	}
	clusters := map[ledger.ClusterID][]*target{}
	for _, t := range targets {
		clusters[t.Node.Cluster()] = append(clusters[t.Node.Cluster()], t)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for id, cluster := range clusters {
		pending := slices.DeleteFunc(slices.Clone(deliveries), func(d *delivery) bool { return d.Node.Cluster() != id })
		group.Go(func() error { return s.updateCluster(groupCtx, cluster, pending) })
	}
	if err = group.Wait(); err == nil {
		err = s.collectReplacements(ctx, targets, updatesDirectory)
	}
	return s.finishedCount, err
}

// loadDeliveries also counts the nodes that an earlier call has finished.
func (s *session) loadDeliveries(targets []*target, updatesDirectory string) (deliveries []*delivery, _ error) {
	for _, t := range targets {
		directory := filepath.Join(updatesDirectory, t.name)
		if slices.Contains(s.replacedNodes, t.name) {
			s.totalCount++
			continue
		}
		if durable.IsAbsent(filepath.Join(directory, envelope.FileName)) {
			if !durable.IsAbsent(filepath.Join(directory, nodestate.FileName)) {
				s.finishedCount++
			}
			continue
		}
		sealed, err := envelope.Load(directory)
		if err != nil {
			return nil, err
		}
		if !sealed.IsEncrypted {
			return nil, fmt.Errorf("the update in %s is not encrypted, so keep it off this host; apply it with \"cordon node apply\", "+
				"or confirm that node's state and write another", directory)
		}
		// Filters and executors have no reliable clock, and would load a certificate with which this host cannot reach them again.
		if now := time.Now(); sealed.NotAfter != 0 && (now.Unix() < sealed.NotBefore || now.Unix() > sealed.NotAfter) {
			formatTime := func(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.RFC3339) }
			return nil, fmt.Errorf("the certificate in %s is valid only from %s to %s, but this host's clock shows %s; correct that clock, "+
				"or that of the company directory's machine and write another update", directory, formatTime(sealed.NotBefore), formatTime(sealed.NotAfter), formatTime(now.Unix()))
		}
		timeout := min(s.Timeout+time.Duration(measureFiles(directory)/minInstallBytesPerSecond)*time.Second, updater.MaxTimeout)
		deliveries = append(deliveries, &delivery{target: t, directory: directory, sealed: sealed, timeout: timeout})
	}
	// The updates of a resharing omit some tiers.
	if s.totalCount += s.finishedCount + len(deliveries); s.totalCount == 0 && len(s.replacedNodes) == 0 {
		return nil, fmt.Errorf("%s has no file NODE/%s for a node of this operator host", updatesDirectory, envelope.FileName)
	}
	return deliveries, nil
}

// measureFiles returns the total size of the readable files under directory.
func measureFiles(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}

// findStartedDeliveries sets isStarted. It also shows that every updater answers, before any node changes.
func (s *session) findStartedDeliveries(ctx context.Context, deliveries []*delivery) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentNodes)
	for _, d := range deliveries {
		group.Go(func() error {
			return s.retryOnNode(ctx, d.target, s.Timeout, func() error {
				progress, err := d.updater.FetchProgress(ctx, d.sealed)
				d.isStarted = progress.Phase != updater.PhaseNotApplied
				return err
			})
		})
	}
	return group.Wait()
}

func (s *session) updateCluster(ctx context.Context, cluster []*target, pending []*delivery) error {
	for len(pending) > 0 {
		index, err := s.selectDelivery(ctx, cluster, pending)
		if err == nil {
			err = s.deliverUpdate(ctx, pending[index])
		}
		if err != nil {
			return err
		}
		pending = slices.Delete(pending, index, index+1)
	}
	return nil
}

// selectDelivery returns the index of one that has started, and otherwise waits for one whose peers are all ready.
// If a single node is not ready, it therefore goes first.
func (s *session) selectDelivery(ctx context.Context, cluster []*target, pending []*delivery) (selected int, _ error) {
	if started := slices.IndexFunc(pending, func(d *delivery) bool { return d.isStarted }); started >= 0 {
		return started, nil
	}
	var previous clusterSample
	err := s.retryStep(ctx, s.Timeout, func() (cause error) {
		sample, unreadyCount := sampleCluster(ctx, cluster), 0
		selected = 0
		for index, t := range cluster {
			if err := sample.checkReady(index, previous); err != nil {
				unreadyCount, cause = unreadyCount+1, errors.Join(cause, fmt.Errorf("%s %w", t.name, err))
				selected = slices.IndexFunc(pending, func(d *delivery) bool { return d.target == t })
			}
		}
		if previous = sample; unreadyCount <= 1 && selected >= 0 {
			return nil
		}
		return cause
	})
	return selected, err
}

func (s *session) deliverUpdate(ctx context.Context, d *delivery) error {
	outcome, err := s.applyUpdate(ctx, d)
	if err != nil {
		return err
	}
	if err := s.retryOnNode(ctx, d.target, s.Timeout, func() error {
		status, err := fetchStatus(ctx, d.target)
		if err == nil && status.Revision < d.sealed.Revision {
			err = &updater.RefusalError{Cause: "it has stored its update, but loads a change of its addresses only at a restart; restart it"}
		}
		return err
	}); err != nil {
		return err
	}
	note, err := s.collectFiles(ctx, d.target, filepath.Join(d.directory, nodestate.FileName))
	if err != nil {
		return err
	}
	if err := envelope.Remove(d.directory); err != nil {
		return err
	}
	s.reportFinished(d.target, outcome+note)
	return nil
}

var errApplying = errors.New("it is applying its update")

// applyUpdate takes the update from whichever phase it has to updater.PhaseApplied. The node's reload breaks its connections.
func (s *session) applyUpdate(ctx context.Context, d *delivery) (outcome string, _ error) {
	var progress updater.Progress
	fetchProgress := func() (err error) {
		if progress, err = d.updater.FetchProgress(ctx, d.sealed); err == nil && progress.Phase == updater.PhaseApplying {
			err = errApplying
		}
		return err
	}
	// The updater's own timeout comes first, since its error says what the node waits for.
	attemptTimeout := d.timeout + 2*statusTimeout
	if err := s.retryOnNode(ctx, d.target, attemptTimeout, func() (err error) {
		if err = fetchProgress(); err == nil && progress.Phase == updater.PhaseNotApplied {
			err = d.updater.UploadUpdate(ctx, d.sealed, d.directory)
		}
		if err != nil {
			return err
		}
		return d.updater.StartApplying(ctx, d.sealed, d.timeout)
	}); err != nil {
		return "", err
	}
	err := s.retryOnNode(ctx, d.target, attemptTimeout, func() error {
		if err := fetchProgress(); err != nil || progress.Phase == updater.PhaseApplied {
			return err
		}
		return &updater.RefusalError{Cause: cmp.Or(progress.Error, "its updater has restarted")}
	})
	return cmp.Or(progress.Outcome, "it has its update"), err
}
