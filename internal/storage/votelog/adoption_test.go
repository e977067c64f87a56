package votelog_test

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/votelog"
)

// writeSegment gives the body "damaged" a wrong checksum.
func writeSegment(t *testing.T, directory files.Directory, name string, bodies ...string) {
	file := require.Value(directory.Create(name))
	for _, body := range bodies {
		frame := files.AppendFrame(nil, []byte(body))
		if body == "damaged" {
			frame[4] ^= 1
		}
		require.NoError(t, errors.Join(file.Append(frame), file.Sync()))
	}
}

func TestOnlyIntactAdoptedBodiesAreReused(t *testing.T) {
	source, store := files.NewMemoryDirectory(), memorykv.New()
	writeSegment(t, source, "batches-00000001", "first", "damaged", "after the damage")
	writeSegment(t, source, "batches-00000002", "damaged")
	writeSegment(t, source, "batches-00000004", "changed", "last")
	require.NoError(t, votelog.AdoptSegments(store, source))
	store.Crash(0)
	log, network := openLog(1, store)
	writeSegment(t, store.GetFiles(), "batches-00000002", "CHANGED", "last")
	locations := map[string]batchlog.Location{}
	for body, expected := range map[string]uint32{"first": 1, "last": 2, "damaged": 3, "after the damage": 3, "changed": 3, "new": 3} {
		if locations[body] = log.AppendBody([]byte(body)); locations[body].Segment != expected {
			t.Errorf("body %q is in segment %d, expected %d", body, locations[body].Segment, expected)
		}
	}
	log.FinishAdoption()
	network.RunFor(time.Minute)
	store.Crash(0)
	if log, _ = openLog(2, store); log.HasAdoptedBodies() {
		t.Error("HasAdoptedBodies is true after FinishAdoption and a restart")
	}
	for expected, location := range locations {
		if body := require.Value(log.ReadBody(location)); string(body) != expected {
			t.Errorf("the body at %+v is %q, expected %q", location, body, expected)
		}
	}
	for scrubber, isFinished := votelog.NewScrubber(store), false; !isFinished; {
		isFinished = require.Value(scrubber.VerifyNext(1 << 20))
	}
}
