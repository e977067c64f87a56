package gateway

import (
	"context"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// reloadCheckInterval is how often the gateway looks for changes of its files. A change takes effect within a second.
const reloadCheckInterval = 500 * time.Millisecond

// watchFunc makes a change of the file at path cause a reload. It refuses a named pipe or a device, which could block every later one.
type watchFunc func(path string) error

// reloader loads some settings again whenever one of their files changes.
type reloader struct {
	subject string
	// load reads a file only if watch has accepted its path. The earlier content of an invalid file stays in effect.
	load func(watch watchFunc) error
	// files has a nil entry for an absent file.
	files     map[string]os.FileInfo
	hasFailed atomic.Bool
}

func (r *reloader) reload() error {
	r.files = map[string]os.FileInfo{}
	err := r.load(func(path string) error {
		info, _ := os.Stat(path) // The reader reports the error.
		if r.files[path] = info; info != nil && !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a regular file", path)
		}
		return nil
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
				logger.Printf("keeping the earlier %s where a file is invalid: %v", r.subject, err)
			}
		}
	}
}
