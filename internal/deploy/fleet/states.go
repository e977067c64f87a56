package fleet

import (
	"context"
	"errors"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

const maxConcurrentNodes = 64

// CollectStates writes each node's signed state to outputDirectory/NODE.json and its key backup to NODE.keys, and returns the number of states.
// The failure of one node does not affect the others.
func CollectStates(ctx context.Context, options Options, outputDirectory string) (stateCount int, _ error) {
	s := &session{Options: options}
	targets, err := s.listTargets()
	if err != nil {
		return 0, err
	}
	s.totalCount = len(targets)
	failures := make([]error, len(targets))
	var group errgroup.Group
	group.SetLimit(maxConcurrentNodes)
	for index, t := range targets {
		group.Go(func() error {
			path := filepath.Join(outputDirectory, t.name+".json")
			var note string
			if note, failures[index] = s.collectFiles(ctx, t, path); failures[index] == nil {
				s.reportFinished(t, "wrote "+path+note)
			}
			return nil
		})
	}
	_ = group.Wait() // failures has the errors.
	return s.finishedCount, errors.Join(failures...)
}
