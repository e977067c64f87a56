package files

// Read is the arguments of one File.ReadAt.
type Read struct {
	File   File
	Buffer []byte
	Offset int64
}

// AsyncFile is a File behind a page cache.
type AsyncFile interface {
	// TryReadAt is ReadAt if it need not wait for the disk. Otherwise, or after any error, it returns false.
	TryReadAt(buffer []byte, offset int64) (isRead bool)
	// StartRead asks the disk for a range, and does not wait for it.
	StartRead(offset, byteCount int64)
}

// StartRead calls AsyncFile.StartRead, if file has that method.
func StartRead(file File, offset, byteCount int64) {
	if async, isAsync := file.(AsyncFile); isAsync {
		async.StartRead(offset, byteCount)
	}
}

// ReadAll does every read, and overwrites the slice. It starts all that need the disk before it waits for one, so
// they overlap without a thread for each.
func ReadAll(reads []Read) error {
	waiting := reads[:0]
	for _, read := range reads {
		if async, isAsync := read.File.(AsyncFile); isAsync && len(reads) > 1 {
			if async.TryReadAt(read.Buffer, read.Offset) {
				continue
			}
			async.StartRead(read.Offset, int64(len(read.Buffer)))
		}
		waiting = append(waiting, read)
	}
	for _, read := range waiting {
		if err := read.File.ReadAt(read.Buffer, read.Offset); err != nil {
			return err
		}
	}
	return nil
}
