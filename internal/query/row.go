package query

import (
	"encoding/binary"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// RowKind tells what a row holds.
type RowKind uint8

// The kinds of row.
const (
	// RowAbsent is a deleted or never written record.
	RowAbsent RowKind = iota
	RowRecord
	// RowEvent has an encoded wire.Event as its data, and no key.
	RowEvent
	// RowProgress has only a position that a feed has reached. No page contains one.
	RowProgress
)

// Row is a record version or an event. It is encoded as the uvarints
//
//	kind position blockNumber authorNumber len(key) len(data)
//
// followed by the key and the data. The numbers are 0, or 1 plus an index into the page's tables.
type Row struct {
	Kind RowKind
	// IsPurged marks a RowAbsent that is a purge, or a version before one. It adds purgedFlag to the encoded kind.
	IsPurged  bool
	Position  uint64
	Key, Data []byte
	// Block and Author are set in a history and in a feed, except for the genesis.
	Block  *wire.BlockStamp
	Author *wire.Author
	// Event is the decoded data of a RowEvent.
	Event *wire.Event
}

const purgedFlag = 8

const maxRowHeaderBytes = 6 * binary.MaxVarintLen64

// rowFieldsBeforeLengths counts the kind, the position and the two numbers.
const rowFieldsBeforeLengths = 4

// origin is a row's blockNumber and authorNumber.
type origin struct{ blockNumber, authorNumber uint64 }

var errInvalidPage = errors.New("page is malformed")

func getRecordKind(exists bool) RowKind {
	if exists {
		return RowRecord
	}
	return RowAbsent
}

func appendRow(buffer []byte, row *Row, source origin) []byte {
	kind := uint64(row.Kind)
	if row.IsPurged {
		kind |= purgedFlag
	}
	for _, field := range [...]uint64{kind, row.Position, source.blockNumber, source.authorNumber, uint64(len(row.Key)), uint64(len(row.Data))} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return append(append(buffer, row.Key...), row.Data...)
}

// decoder consumes encoded. After a failure it returns zero values.
type decoder struct {
	encoded   []byte
	hasFailed bool
}

func (d *decoder) readInteger() uint64 {
	value, length := binary.Uvarint(d.encoded)
	if length <= 0 {
		d.encoded, d.hasFailed = nil, true
		return 0
	}
	d.encoded = d.encoded[length:]
	return value
}

func (d *decoder) readBytes(length uint64) (data []byte) {
	if length > uint64(len(d.encoded)) {
		d.encoded, d.hasFailed = nil, true
		return nil
	}
	data, d.encoded = d.encoded[:length:length], d.encoded[length:]
	return data
}

// AppendRows appends the rows of page, which they alias.
func AppendRows(rows []Row, page *wire.QueryPage) ([]Row, error) {
	rows = slices.Grow(rows, min(int(page.RowCount), len(page.Rows)))
	for d := (decoder{encoded: page.Rows}); len(d.encoded) > 0; {
		kind, position, blockNumber, authorNumber := d.readInteger(), d.readInteger(), d.readInteger(), d.readInteger()
		keyBytes, dataBytes := d.readInteger(), d.readInteger()
		row := Row{Kind: RowKind(kind &^ purgedFlag), IsPurged: kind&purgedFlag != 0, Position: position, Key: d.readBytes(keyBytes), Data: d.readBytes(dataBytes)}
		if d.hasFailed || kind&^purgedFlag > uint64(RowEvent) || blockNumber > uint64(len(page.Blocks)) || authorNumber > uint64(len(page.Authors)) {
			return nil, errInvalidPage
		}
		if blockNumber > 0 && authorNumber > 0 {
			row.Block, row.Author = page.Blocks[blockNumber-1], page.Authors[authorNumber-1]
		}
		if row.Kind == RowEvent {
			if row.Event = new(wire.Event); row.Event.UnmarshalVT(row.Data) != nil {
				return nil, errInvalidPage
			}
		}
		rows = append(rows, row)
	}
	return rows, nil
}
