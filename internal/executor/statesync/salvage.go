package statesync

import (
	"errors"
	"slices"
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/records"
)

// A cluster's only executor copies from its own salvage what another would fetch, and verifies it in the same way.

// salvagePollPeriod is how often that executor checks whether it has the stable checkpoint that certifies its salvaged base.
const salvagePollPeriod = 100 * time.Millisecond

// copySalvagedRecords is startFetching without peers. If a record is missing or invalid, the transfer never finishes.
func (t *recordTransfer) copySalvagedRecords() {
	isValid, cursor, reader := true, t.verified, peerReader{scope: t.scope}
	t.runJob(func() error {
		for byteCount := 0; isValid && byteCount < pageBytes && cursor.height > t.span.baseHeight; {
			encoded, _, err := reader.loadRecord(cursor.height)
			if errors.Is(err, errUnfinished) {
				return nil
			}
			if err == nil {
				isValid, err = t.storeRecords(&cursor, [][]byte{encoded})
			}
			if err != nil {
				return err
			}
			byteCount += len(encoded)
		}
		return nil
	}, func() {
		switch t.verified = cursor; {
		case !isValid:
			t.env.Logger().Error("the cluster's only executor lacks a block record; run \"cordon node replay\" or restore a backup, as docs/recovery.md describes",
				"collection", t.collection.Name, "height", cursor.height)
		case cursor.height > t.span.baseHeight:
			t.copySalvagedRecords()
		default:
			t.done()
		}
	})
}

// copySalvagedPart is requestPart for a snapshot without peers.
func (t *partTransfer) copySalvagedPart(part uint32) {
	var data []byte
	var readError error
	t.storingCount++
	t.runJob(func() error {
		if data, readError = t.readKeptPart(t.height, part); errors.Is(readError, records.ErrNoSnapshot) || errors.Is(readError, errUnfinished) {
			return nil
		}
		return readError
	}, func() {
		t.storingCount--
		t.unrequested = slices.Insert(t.unrequested, 0, part)
		switch {
		case readError == nil:
			t.storePart(part, data, func(error) { t.abandon() })
			return
		case !errors.Is(readError, errUnfinished):
			t.abandon()
		}
		t.advance()
	})
}

// awaitBaseCheckpoint is FetchGenesis without peers, for a genesis that the salvaged base has replaced.
func (r *Replica) awaitBaseCheckpoint(canFetchBase func() bool, done func()) {
	var timer node.Timer
	timer = r.scope.env.NewTimer(func() {
		if canFetchBase() {
			done()
		} else {
			timer.Reset(salvagePollPeriod)
		}
	})
	timer.Reset(salvagePollPeriod)
}
