package query

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

func (p *pageBuilder) answerFeed(prefix []byte, after uint64) error {
	p.page.ResumePosition = max(after, p.position)
	if after >= p.position {
		return nil
	}
	var readErr error
	err := p.Storage.IterateSummaries(func(summaries Iterator) { readErr = p.readBlocks(summaries, prefix, after) })
	return cmp.Or(err, readErr)
}

func (p *pageBuilder) readBlocks(summaries Iterator, prefix []byte, after uint64) error {
	var summary blockSummary
	var rows []Row
	isFirst := true
	for isValid := p.seekSummary(summaries, after+1); isValid && after < p.position; isValid, isFirst = summaries.Next(), false {
		_, lastPosition := summaries.GetKey()
		if lastPosition > p.Horizon {
			return nil
		}
		if !isFirst && p.truncateIfFull() {
			p.page.ResumePosition = after
			return nil
		}
		if err := p.loadSummary(summaries, &summary); err != nil {
			return err
		}
		changes, err := p.Storage.LoadChanges(summary.height)
		if err != nil {
			return err
		}
		p.work += blockLoadWork + changes.ByteCount/loadDivisor
		if isFirst {
			// Otherwise a large block would be read again for each of its transactions.
			p.allowance += p.work
		}
		if rows, err = p.selectChanges(rows[:0], changes, prefix, after, p.position); err != nil {
			return fmt.Errorf("%w: events of block %d", kv.ErrInconsistent, summary.height)
		}
		if err := p.addChanges(&summary, rows, len(prefix) > 0); err != nil || p.page.IsTruncated {
			return err
		}
		after = lastPosition
	}
	return nil
}

// selectChanges returns the rows in (after, through], in the order of compareChanges.
func (p *pageBuilder) selectChanges(rows []Row, changes BlockChanges, prefix []byte, after, through uint64) ([]Row, error) {
	rows, err := AppendRows(rows, &wire.QueryPage{Rows: changes.Events})
	rows = slices.DeleteFunc(rows, func(row Row) bool { return row.Position <= after || row.Position > through })
	rows = p.omitPurgedEvents(rows, changes.Writes)
	eventCount := len(rows)
	writes := slices.DeleteFunc(changes.Writes, func(write *wire.RecordWrite) bool {
		return write.Position <= after || write.Position > through || !bytes.HasPrefix(write.Key, prefix)
	})
	slices.SortFunc(writes, func(a, b *wire.RecordWrite) int {
		if a.Position != b.Position {
			return cmp.Compare(a.Position, b.Position)
		}
		return bytes.Compare(a.Key, b.Key)
	})
	for _, write := range writes {
		rows = append(rows, Row{Kind: getRecordKind(!write.Deleted), Position: write.Position, Key: write.Key, Data: write.Data})
	}
	if eventCount > 0 {
		slices.SortStableFunc(rows, compareChanges)
	}
	return rows, err
}

// compareChanges orders rows by position, a transaction's writes by key, and its events after them.
func compareChanges(a, b Row) int {
	switch {
	case a.Position != b.Position:
		return cmp.Compare(a.Position, b.Position)
	case a.Kind == RowEvent || b.Kind == RowEvent:
		return cmp.Compare(a.Kind/RowEvent, b.Kind/RowEvent)
	default:
		return bytes.Compare(a.Key, b.Key)
	}
}

// CutTransaction splits the rows of a feed, which must not be empty, after those of the first transaction.
func CutTransaction(rows []Row) (first, rest []Row) {
	count := 1
	for count < len(rows) && rows[count].Position == rows[0].Position {
		count++
	}
	return rows[:count], rows[count:]
}

func (p *pageBuilder) addChanges(summary *blockSummary, rows []Row, isWriteRequired bool) error {
	for len(rows) > 0 {
		var transaction []Row
		if transaction, rows = CutTransaction(rows); isWriteRequired && transaction[0].Kind == RowEvent {
			continue
		}
		if p.itemCount > 0 && p.truncateIfFull() {
			p.page.ResumePosition = transaction[0].Position - 1
			return nil
		}
		source, err := p.addOrigin(summary, transaction[0].Position)
		if err != nil {
			return err
		}
		for index := range transaction {
			if row := &transaction[index]; row.Kind != RowEvent {
				p.hidePurgedVersion(row.Key, row)
			}
			p.addRow(&transaction[index], source)
			p.work += rowWork + len(transaction[index].Key)
		}
		p.itemCount++
	}
	return nil
}
