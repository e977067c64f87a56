package query

import (
	"encoding/binary"
	"fmt"
	"sort"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// ChangeLog collects what a history and a feed need to know about the transactions of
// one block that write to a shard or emit events there. The zero value is empty.
//
// The authors are a list of runs. Each begins where the author changes, and is the uvarints
//
//	position-previousRunPosition company len(clientName)
//
// followed by the name. The events are rows.
type ChangeLog struct {
	authors, events []byte
	// The last run.
	position   uint64
	company    uint32
	clientName string
}

// AddTransaction records the author and the events of a transaction. Positions must ascend.
func (c *ChangeLog) AddTransaction(position uint64, company uint32, clientName string, events []*wire.Event) {
	for _, event := range events {
		c.events = appendRow(c.events, &Row{Kind: RowEvent, Position: position, Data: wire.Encode(event)}, origin{})
	}
	if len(c.authors) > 0 && company == c.company && clientName == c.clientName {
		return
	}
	for _, field := range [...]uint64{position - c.position, uint64(company), uint64(len(clientName))} {
		c.authors = binary.AppendUvarint(c.authors, field)
	}
	c.authors = append(c.authors, clientName...)
	c.position, c.company, c.clientName = position, company, clientName
}

// GetEvents returns the value for BlockChanges.Events.
func (c *ChangeLog) GetEvents() []byte { return c.events }

// VisitEventData visits the encoded events in a result of GetEvents, as slices of it that keep its
// capacity. It reports whether events is well formed.
func VisitEventData(events []byte, visit func(data []byte)) bool {
	for d := (decoder{encoded: events}); len(d.encoded) > 0; {
		for range rowFieldsBeforeLengths {
			d.readInteger()
		}
		keyBytes, dataBytes := d.readInteger(), d.readInteger()
		data := d.encoded
		if d.readBytes(dataBytes); d.hasFailed || keyBytes != 0 {
			return false
		}
		visit(data[:dataBytes])
	}
	return true
}

// BuildSummary returns the record that Storage.IterateSummaries must have, as the
// version at the block's last position, or nil if no transaction was added.
func (c *ChangeLog) BuildSummary(header *ledger.Header) (key, data []byte) {
	if len(c.authors) == 0 {
		return nil, nil
	}
	stamp := &wire.BlockStamp{TimestampNs: header.TimestampNs, VectorDelta: header.VectorDelta}
	if header.VectorDelta == nil {
		stamp.DependencyPositions, stamp.AddedDependencies = header.DependencyPositions, header.AddedDependencies
	}
	return buildSummaryKey(header.GetLastPosition()),
		wire.Encode(&wire.BlockSummary{Height: header.Height, FirstPosition: header.FirstPosition, Stamp: wire.Encode(stamp), Authors: c.authors})
}

func buildSummaryKey(position uint64) []byte { return binary.BigEndian.AppendUint64(nil, position) }

// authorRun is the author of the transactions from position to the next run.
type authorRun struct {
	position, company uint64
	clientName        []byte
}

// blockSummary is a decoded summary. It aliases its iterator's value.
type blockSummary struct {
	height, firstPosition uint64
	stamp                 []byte
	runs                  []authorRun
	// blockNumber is 0 until the block is in the page's table.
	blockNumber uint64
}

// decode reuses the memory of s.
func (s *blockSummary) decode(data []byte) error {
	var stored wire.BlockSummary
	err := stored.UnmarshalVTUnsafe(data)
	*s = blockSummary{height: stored.Height, firstPosition: stored.FirstPosition, stamp: stored.Stamp, runs: s.runs[:0]}
	d, position := decoder{encoded: stored.Authors}, uint64(0)
	for len(d.encoded) > 0 {
		position += d.readInteger()
		s.runs = append(s.runs, authorRun{position: position, company: d.readInteger(), clientName: d.readBytes(d.readInteger())})
	}
	if err != nil || d.hasFailed || len(s.runs) == 0 {
		return fmt.Errorf("%w: block summary of %d bytes", kv.ErrInconsistent, len(data))
	}
	return nil
}

// findRun returns the index of the last run that starts at or before position, or -1.
func (s *blockSummary) findRun(position uint64) int {
	return sort.Search(len(s.runs), func(index int) bool { return s.runs[index].position > position }) - 1
}

// BlockAuthors holds the authors in a block's summary. The zero value has none.
type BlockAuthors struct{ summary blockSummary }

// DecodeAuthors takes the data from ChangeLog.BuildSummary, which the result aliases.
func DecodeAuthors(data []byte) (authors BlockAuthors, err error) {
	err = authors.summary.decode(data)
	return authors, err
}

// FindAuthor returns the author of the transaction at position. hasWrite states that it wrote a record on the summary's
// shard. Otherwise it is found only at the start of a run, since a run also spans the transactions that were not added.
func (a *BlockAuthors) FindAuthor(position uint64, hasWrite bool) (company uint32, clientName string, found bool) {
	index := a.summary.findRun(position)
	if index < 0 || !hasWrite && a.summary.runs[index].position != position {
		return 0, "", false
	}
	run := a.summary.runs[index]
	return uint32(run.company), string(run.clientName), true
}

// authorKey is the comparable form of a wire.Author.
type authorKey struct {
	company    uint64
	clientName string
}

// addOrigin adds the block and the author of the transaction at position to the page's tables.
func (p *pageBuilder) addOrigin(summary *blockSummary, position uint64) (origin, error) {
	index := summary.findRun(position)
	if index < 0 {
		return origin{}, fmt.Errorf("%w: block summary has no author for position %d", kv.ErrInconsistent, position)
	}
	if summary.blockNumber == 0 {
		stamp := &wire.BlockStamp{}
		if stamp.UnmarshalVT(summary.stamp) != nil {
			return origin{}, fmt.Errorf("%w: stamp of block %d", kv.ErrInconsistent, summary.height)
		}
		if stamp.VectorDelta != nil {
			if err := p.ResolveStamp(stamp); err != nil {
				return origin{}, err
			}
		}
		if p.FilterVector != nil {
			stamp.AddedDependencies, stamp.DependencyPositions = p.FilterVector(stamp.AddedDependencies, stamp.DependencyPositions)
		}
		p.page.Blocks = append(p.page.Blocks, stamp)
		summary.blockNumber = uint64(len(p.page.Blocks))
		p.work += rowWork + stamp.SizeVT()
	}
	run := summary.runs[index]
	authorNumber, isListed := p.authorNumbers[authorKey{run.company, string(run.clientName)}]
	if !isListed {
		if p.authorNumbers == nil {
			p.authorNumbers = map[authorKey]uint64{}
		}
		name, companyName := string(run.clientName), p.AddedMemberNames[uint32(run.company)]
		p.page.Authors = append(p.page.Authors, &wire.Author{Company: uint32(run.company), ClientName: []byte(name), CompanyName: companyName})
		authorNumber = uint64(len(p.page.Authors))
		p.authorNumbers[authorKey{run.company, name}] = authorNumber
		p.work += rowWork + len(name) + len(companyName)
	}
	return origin{summary.blockNumber, authorNumber}, nil
}
