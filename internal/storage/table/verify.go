package table

import (
	"bytes"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/storage/kv"
)

// Verify visits every entry, and returns kv.ErrCorrupt unless the file is byte for byte what a Writer
// without filters makes of them. Checksums do not show that for a table from another party, whose
// indexes could hide an entry from a point read.
func (t *Table) Verify(visit func(*kv.Entry) error) error {
	output := &comparingOutput{table: t}
	writer, iterator := NewWriter(output, false), Run{t}.NewIterator()
	for entry := iterator.Seek(nil, kv.LatestVersion); entry != nil; entry = iterator.Next() {
		err := writer.AddEntry(entry)
		if errors.Is(err, kv.ErrUnsorted) {
			return t.newMalformedError("order of entries")
		}
		if err == nil {
			err = visit(entry)
		}
		if err != nil {
			return err
		}
	}
	if err := iterator.GetError(); err != nil {
		return err
	}
	if err := writer.Finish(); err != nil || output.offset == t.size {
		return err
	}
	return t.newMalformedError("end")
}

// comparingOutput accepts only the bytes of a table's file.
type comparingOutput struct {
	table  *Table
	offset int64
	buffer []byte
}

func (o *comparingOutput) Append(data []byte) error {
	o.buffer = slices.Grow(o.buffer[:0], len(data))[:len(data)]
	if err := o.table.file.ReadAt(o.buffer, o.offset); err != nil {
		return err
	}
	if !bytes.Equal(o.buffer, data) {
		return o.table.newMalformedError("layout")
	}
	o.offset += int64(len(data))
	return nil
}
