package daemon

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/kv"
)

// scrubStepBytes is how much a scrub reads between two pauses.
const scrubStepBytes = 1 << 20

// startVerificationBytes is how much of its database a node verifies before it starts. Damage there costs the whole store,
// so it must not first show once the node is ready and an operator has stopped a peer. The limit bounds the time of a start.
var startVerificationBytes int64 = 128 << 20

// scrubSchedule paces the reading of everything that a node stores. Without it, replicas could
// accumulate damage in data that nothing else reads.
type scrubSchedule struct {
	stepPause time.Duration
	// A pass starts after minPassPause, or after a pause as long as the previous pass.
	minPassPause time.Duration
}

// defaultScrubSchedule reads 8 MiB per second.
var defaultScrubSchedule = scrubSchedule{stepPause: 125 * time.Millisecond, minPassPause: 10 * time.Minute}

// scrubStore returns the first failure of a read, or nil once ctx is done.
func (s scrubSchedule) scrubStore(ctx context.Context, store kv.Store, machine node.Machine) (err error) {
	for pause := s.minPassPause; err == nil && sleepFor(ctx, pause); {
		start := time.Now()
		err = s.scrubEntries(ctx, store)
		if owner, hasFiles := machine.(node.FileOwner); hasFiles && err == nil {
			err = s.scrubFiles(ctx, owner.NewScrubber())
		}
		pause = max(s.minPassPause, time.Since(start))
	}
	if err != nil {
		return fmt.Errorf("scrub: %w", err)
	}
	return nil
}

func (s scrubSchedule) scrubFiles(ctx context.Context, scrubber node.Scrubber) (err error) {
	for isFinished := false; !isFinished && err == nil && sleepFor(ctx, s.stepPause); {
		isFinished, err = scrubber.VerifyNext(scrubStepBytes)
	}
	return err
}

// scrubEntries starts a new scan at the first key after each pause, because a scan keeps deleted files on disk.
func (s scrubSchedule) scrubEntries(ctx context.Context, store kv.Store) (err error) {
	var key []byte
	for isFinished := false; !isFinished && cmp.Or(err, ctx.Err()) == nil; {
		byteCount, hasPaused := 0, false
		isFinished = true
		err = store.Scan(bytes.Clone(key), nil, func(entry kv.Entry) bool {
			isFinished = !hasPaused || bytes.Equal(entry.Key, key)
			key = append(key[:0], entry.Key...)
			if byteCount += len(entry.Key) + len(entry.Value); byteCount < scrubStepBytes || !isFinished {
				return isFinished
			}
			byteCount, hasPaused = 0, true
			return sleepFor(ctx, s.stepPause)
		})
	}
	return err
}

// sleepFor returns false as soon as ctx is done.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
