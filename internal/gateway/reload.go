package gateway

import (
	"context"
	"log"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// reloadCheckInterval is how often the gateway looks for changes of its files. A change takes effect within a second.
const reloadCheckInterval = 500 * time.Millisecond

// reloader loads some settings again whenever one of their files changes.
type reloader struct {
	subject string
	// load passes each file's path through watch before it reads that file. After an error, the earlier settings stay in effect.
	load func(watch func(path string) string) error
	// files has a nil entry for an absent file.
	files     map[string]os.FileInfo
	hasFailed atomic.Bool
}

func (r *reloader) reload() error {
	r.files = map[string]os.FileInfo{}
	err := r.load(func(path string) string {
		r.files[path], _ = os.Stat(path) // The reader reports the error.
		return path
	})
	r.hasFailed.Store(err != nil)
	return err
}

func (r *reloader) hasChangedFile() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(r.files)), func(path string) bool {
		loaded := r.files[path]
		current, err := os.Stat(path)
		if err != nil || loaded == nil {
			return (err != nil) != (loaded == nil)
		}
		return !os.SameFile(loaded, current) || !loaded.ModTime().Equal(current.ModTime()) || loaded.Size() != current.Size() || loaded.Mode() != current.Mode()
	})
}

// watchFiles reloads what has changed, and everything at each of signals, until ctx ends.
// It repeats a failed reload, whose cause may be outside the watched files.
func (g *gateway) watchFiles(ctx context.Context, signals <-chan os.Signal, logger *log.Logger) {
	for ticks := time.Tick(reloadCheckInterval); ; {
		isForced := false
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-signals:
			isForced = true
		}
		for _, r := range g.reloaders {
			isRequested := isForced || r.hasChangedFile()
			if !isRequested && !r.hasFailed.Load() {
				continue
			}
			if err := r.reload(); err == nil {
				logger.Print("reloaded the ", r.subject)
			} else if isRequested {
				logger.Printf("keeping the earlier %s: %v", r.subject, err)
			}
		}
	}
}
