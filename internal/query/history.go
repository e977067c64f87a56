package query

import (
	"cmp"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/storage/kv"
)

func (p *pageBuilder) answerHistory(key []byte) error {
	var summariesErr, readErr error
	recordsErr := p.Storage.IterateRecords(key, append(slices.Clip(key), 0), func(versions Iterator) {
		summariesErr = p.Storage.IterateSummaries(func(summaries Iterator) { readErr = p.readVersions(key, versions, summaries) })
	})
	return cmp.Or(recordsErr, summariesErr, readErr)
}

// readVersions returns rows without the key, which the client knows.
func (p *pageBuilder) readVersions(key []byte, versions, summaries Iterator) error {
	var summary blockSummary
	for isValid := versions.Seek(key, p.position); isValid && !p.isExpiredTombstone(versions); isValid = versions.Next() {
		_, position := versions.GetKey()
		// The block of an earlier version is not retained. The client learns that from the refusal of the next page.
		if p.truncateIfFull() || p.EarliestPosition > 0 && position <= p.EarliestPosition {
			p.page.IsTruncated, p.page.ResumePosition = true, position
			return nil
		}
		var source origin
		if position > 0 {
			var err error
			if summary.height == 0 || position < summary.firstPosition {
				if !p.seekSummary(summaries, position) {
					return fmt.Errorf("%w: no block summary for position %d", kv.ErrInconsistent, position)
				}
				if err = p.loadSummary(summaries, &summary); err != nil {
					return err
				}
			}
			if source, err = p.addOrigin(&summary, position); err != nil {
				return err
			}
		}
		data, exists := versions.GetValue()
		p.addRow(p.hidePurgedVersion(key, &Row{Kind: getRecordKind(exists), Position: position, Data: data}), source)
		p.work += rowWork
		p.itemCount++
	}
	return nil
}

// seekSummary moves to the first block with a summary that ends at or after position.
func (p *pageBuilder) seekSummary(summaries Iterator, position uint64) bool {
	p.work += summaryWork
	return summaries.Seek(buildSummaryKey(position), kv.LatestVersion)
}

func (p *pageBuilder) loadSummary(summaries Iterator, summary *blockSummary) error {
	data, _ := summaries.GetValue()
	p.work += len(data) / loadDivisor
	return summary.decode(data)
}
