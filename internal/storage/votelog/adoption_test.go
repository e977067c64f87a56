package votelog_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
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
	for body, expected := range map[string]uint32{"first": 1, "last": 2, "damaged": 3, "after the damage": 1, "changed": 3, "new": 3} {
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

func TestAdoptionAndScrubContinueAfterDamage(t *testing.T) {
	const name, frameBytes = "batches-00000001", 1000
	for damage, damageSegment := range map[string]func(content []byte){
		"body":   func(content []byte) { content[100] ^= 1 },
		"length": func(content []byte) { content[frameBytes+1] ^= 1 },
		"sector": func(content []byte) { clear(content[512:2048]) },
		"twice":  func(content []byte) { content[3] ^= 0x80; content[2*frameBytes+100] ^= 1 },
	} {
		t.Run(damage, func(t *testing.T) {
			var content []byte
			bodies, random := make([][]byte, 6), rand.NewChaCha8([32]byte{})
			for index := range bodies {
				bodies[index] = make([]byte, frameBytes-files.FrameHeaderBytes)
				require.Value(random.Read(bodies[index]))
				content = files.AppendFrame(content, bodies[index])
			}
			writeContent := func(directory files.Directory) {
				file := require.Value(directory.Create(name))
				require.NoError(t, errors.Join(file.Append(content), file.Sync()))
			}
			source, store := files.NewMemoryDirectory(), memorykv.New()
			scrubStore := func() (err error) {
				for scrubber, isFinished := votelog.NewScrubber(store), false; !isFinished && err == nil; {
					isFinished, err = scrubber.VerifyNext(frameBytes)
				}
				return err
			}
			damageSegment(content)
			writeContent(source)
			require.NoError(t, votelog.AdoptSegments(store, source))
			log, network := openLog(1, store)
			var last batchlog.Location
			for index, body := range bodies[3:] {
				if last = log.AppendBody(body); last.Segment != 1 || int(last.Offset) != (3+index)*frameBytes {
					t.Fatalf("a body after the damage is at %+v, expected its old location", last)
				}
			}
			log.FinishAdoption()
			network.RunFor(time.Minute)
			require.NoError(t, scrubStore())

			content[3*frameBytes+100] ^= 1
			writeContent(store.GetFiles())
			if err := scrubStore(); !errors.Is(err, files.ErrCorrupt) {
				t.Fatalf("the scrub of new damage after a gap returned %v, expected ErrCorrupt", err)
			}
			repair := require.Value(votelog.StartSegmentRepair(store, 1))
			require.Value(repair.KeepBody(last))
			require.NoError(t, errors.Join(repair.WriteSegment(), scrubStore()))
			require.Value(batchlog.VerifySegment(store.GetFiles(), 1, int64(last.Offset), int64(last.GetEnd())))
		})
	}
}

func TestCopyOfSegmentSkipsOnlyUnusedRanges(t *testing.T) {
	const name = "batches-00000001"
	source, store := files.NewMemoryDirectory(), memorykv.New()
	writeSegment(t, source, name, "first", "damaged", "damaged", "intact!", "damaged")
	require.NoError(t, votelog.AdoptSegments(store, source))
	// A gap may start with a readable frame that is close to a bad sector.
	writeSegment(t, store.GetFiles(), name, "first", "healthy", "damaged", "intact!", "damaged")
	expected := files.AppendFrame(files.AppendFrame(nil, []byte("first")), []byte("healthy"))
	expected = files.AppendFrame(append(expected, make([]byte, files.FrameHeaderBytes+len("damaged"))...), []byte("intact!"))
	for start := range len(expected) + 1 {
		var output bytes.Buffer
		if !votelog.CopySegmentAroundGaps(&output, store, name+".cordon", int64(start)) || !bytes.Equal(output.Bytes(), expected[start:]) {
			t.Fatalf("the copy from offset %d is %q, expected %q", start, output.Bytes(), expected[start:])
		}
	}
	writeSegment(t, store.GetFiles(), name, "first", "damaged", "damaged", "damaged", "damaged")
	for _, fileName := range []string{name, "batches-00000002", "000001.sst"} {
		if votelog.CopySegmentAroundGaps(&bytes.Buffer{}, store, fileName, 0) {
			t.Errorf("the copy of %s is reported as complete", fileName)
		}
	}
}

func TestIntactFrameInGapIsNotReused(t *testing.T) {
	const frameBytes = 1000
	var content []byte
	bodies, random := make([][]byte, 5), rand.NewChaCha8([32]byte{})
	for index := range bodies {
		bodies[index] = make([]byte, frameBytes-files.FrameHeaderBytes)
		require.Value(random.Read(bodies[index]))
		content = files.AppendFrame(content, bodies[index])
	}
	source, store := files.NewMemoryDirectory(), memorykv.New()
	// The length of frame 3 puts the intact frame 2 into a gap.
	content[100] ^= 1
	content[3*frameBytes+3] ^= 1
	file := require.Value(source.Create("batches-00000001"))
	require.NoError(t, errors.Join(file.Append(content), file.Sync()))
	require.NoError(t, votelog.AdoptSegments(store, source))
	log, _ := openLog(1, store)
	for index, expected := range map[int]uint32{1: 1, 2: 2, 4: 1} {
		if location := log.AppendBody(bodies[index]); location.Segment != expected {
			t.Errorf("body %d is at %+v, expected segment %d", index, location, expected)
		}
	}
}
