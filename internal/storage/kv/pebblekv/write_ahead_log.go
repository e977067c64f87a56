package pebblekv

// writeAheadLog is a log of Pebble whose syncs go to the log tail while that has space. Its calls never overlap.
type writeAheadLog struct {
	*failStopFile
	tail *logTail
	// ownsTail is true from a full sync until the next, if the tail was available.
	ownsTail bool
	// isBuffering is true while unwritten has every byte since the last full sync. The tail has the first tailBytes of them.
	isBuffering bool
	unwritten   []byte
	tailBytes   int
}

func (l *writeAheadLog) Write(data []byte) (int, error) {
	if l.isBuffering && l.tail.canAppend(len(l.unwritten)-l.tailBytes+len(data)) {
		l.unwritten = append(l.unwritten, data...)
		return len(data), nil
	}
	l.stopBuffering()
	return l.failStopFile.Write(data)
}

func (l *writeAheadLog) stopBuffering() {
	if len(l.unwritten) > 0 {
		_, _ = l.failStopFile.Write(l.unwritten) // It does not return after a failure.
	}
	l.isBuffering, l.unwritten, l.tailBytes = false, l.unwritten[:0], 0
}

func (l *writeAheadLog) Sync() error { return l.SyncData() }

func (l *writeAheadLog) SyncTo(int64) (isFullSync bool, err error) { return true, l.SyncData() }

func (l *writeAheadLog) SyncData() error {
	if unsynced := l.unwritten[l.tailBytes:]; l.isBuffering && l.tail.canAppend(len(unsynced)) {
		l.fileSystem.reporter.stopOnError(l.tail.appendAndSync(unsynced))
		l.tailBytes = len(l.unwritten)
		return nil
	}
	l.syncAndReleaseTail()
	l.ownsTail = l.tail.acquire(tailBase{l.written.ID.Number, l.written.Length})
	l.isBuffering = l.ownsTail
	return nil
}

func (l *writeAheadLog) syncAndReleaseTail() {
	l.stopBuffering()
	l.finishSync(l.File.SyncData())
	if l.ownsTail {
		l.ownsTail = false
		l.fileSystem.reporter.stopOnError(l.tail.release())
	}
}

func (l *writeAheadLog) Close() error {
	if l.ownsTail {
		l.syncAndReleaseTail()
	}
	return l.File.Close()
}
