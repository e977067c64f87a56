package table

import (
	"bytes"
	"cmp"

	"pinegate.example/cordon/internal/storage/kv"
)

// Run is a sequence of tables whose entries ascend from each table to the next.
type Run []*Table

// GetSize returns the total size of the tables' files in bytes.
func (r Run) GetSize() (byteCount int64) {
	for _, t := range r {
		byteCount += t.size
	}
	return byteCount
}

// compareEntries is kv.CompareEntries without copying the entries.
func compareEntries(a, b *kv.Entry) int {
	if order := bytes.Compare(a.Key, b.Key); order != 0 {
		return order
	}
	return cmp.Compare(b.Version, a.Version)
}

// findTable returns the first table with an entry that does not precede target, or len(r).
func (r Run) findTable(target *kv.Entry) int {
	low, high := 0, len(r)
	for low < high {
		if middle := (low + high) / 2; compareEntries(&r[middle].last, target) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// findTableOfProbe returns the only table that can have the newest version of the probe's key that is at most maxVersion.
// It returns nil if the ranges of keys or that table's prefix filter rule the key out.
func (r Run) findTableOfProbe(probe *Probe, maxVersion uint64) (*Table, error) {
	index := r.findTable(&kv.Entry{Key: probe.Key, Version: maxVersion})
	if index == len(r) || bytes.Compare(probe.Key, r[index].firstKey) < 0 {
		return nil, nil
	}
	t := r[index]
	if t.prefixFilter.byteCount > 0 {
		block, err := t.loadFilterBlock(&t.prefixFilter, probe.prefixHash)
		if err != nil || !block.mayContain(probe.prefixHash) {
			return nil, err
		}
	}
	return t, nil
}

// MayContain returns false only if the run has no version of the probe's key that is at most maxVersion.
func (r Run) MayContain(probe *Probe, maxVersion uint64) (bool, error) {
	t, err := r.findTableOfProbe(probe, maxVersion)
	if t == nil {
		return false, err
	}
	block, err := t.loadFilterBlock(&t.keyFilter, probe.keyHash)
	return err == nil && block.mayContain(probe.keyHash), err
}
