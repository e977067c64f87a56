package statesync

import "errors"

// restoreSalvage is FetchState for a cluster's only executor. It copies the records from that executor's own salvage,
// and verifies them like a peer's. If one is missing or invalid, the transfer never finishes.
func (r *Replica) restoreSalvage(c CatchUp) {
	transfer := &recordTransfer{span: recordSpan{c.Stored.Height, c.CheckpointHeight, c.Stored.Digest}, sink: c.Sink}
	r.restoreSalvagedPage(transfer, chainCursor{height: c.CheckpointHeight})
}

func (r *Replica) restoreSalvagedPage(transfer *recordTransfer, cursor chainCursor) {
	isValid, reader := true, peerReader{scope: r.scope}
	r.scope.runJob(func() error {
		for byteCount := 0; isValid && byteCount < pageBytes && cursor.height > transfer.span.baseHeight; {
			encoded, _, err := reader.loadRecord(cursor.height)
			if errors.Is(err, errUnfinished) {
				return nil
			}
			if err == nil {
				isValid, err = transfer.storeRecords(&cursor, [][]byte{encoded})
			}
			if err != nil {
				return err
			}
			byteCount += len(encoded)
		}
		return nil
	}, func() {
		switch {
		case !isValid:
			r.scope.env.Logger().Error("the cluster's only executor lacks a block record; run \"cordon node replay\" as docs/recovery.md describes",
				"collection", r.scope.collection.Name, "height", cursor.height)
		case cursor.height > transfer.span.baseHeight:
			r.restoreSalvagedPage(transfer, cursor)
		default:
			r.finishCatchUp(true)
		}
	})
}
