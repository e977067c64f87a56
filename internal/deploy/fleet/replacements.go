package fleet

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/storage/durable"
)

// The updates of a replacement mark its node, which has a bundle instead of an update, and may start before or after the push.

func isReplaced(t *target, updatesDirectory string) bool {
	return !durable.IsAbsent(filepath.Join(updatesDirectory, t.name+envelope.ReplacedSuffix))
}

func hasReplacement(updatesDirectory string) bool {
	markers, _ := fs.Glob(os.DirFS(updatesDirectory), "*"+envelope.ReplacedSuffix) // The pattern is valid.
	return len(markers) > 0
}

// omitAbsentReplacements returns targets without the replaced nodes that do not answer.
func (s *session) omitAbsentReplacements(ctx context.Context, targets []*target, updatesDirectory string) []*target {
	return slices.DeleteFunc(targets, func(t *target) bool {
		if !isReplaced(t, updatesDirectory) {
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
		if !isReplaced(t, updatesDirectory) {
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
