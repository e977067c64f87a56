package genesis

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestConcurrentReadersDoNotGrowWithTheCoreCount(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	synctest.Test(t, func(t *testing.T) {
		var readerCount atomic.Int32
		release, errStopped := make(chan struct{}), errors.New("stopped by the test")
		source := Source{PartCount: 67, ReadPart: func(int, func(key, value []byte) error) error {
			readerCount.Add(1)
			<-release
			return errStopped
		}}
		go func() {
			synctest.Wait()
			if count := readerCount.Load(); count > 4 {
				t.Errorf("%d parts are read concurrently for one shard, expected at most 4", count)
			}
			close(release)
		}()
		if _, err := Build(t.Context(), t.TempDir(), 1, 1, source, nil); !errors.Is(err, errStopped) {
			t.Errorf("Build returned %v, expected %v", err, errStopped)
		}
	})
}
