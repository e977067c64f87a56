package records

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// mergeWidth runs of one level are merged into one of the next. An entry is therefore rewritten
	// once whenever the index has grown fourfold, and a read consults up to three filters per level.
	mergeWidth = 4
	// Past these counts a writer helps with the maintenance.
	maxMemtableCount = 3
	maxRunsPerLevel  = 3 * mergeWidth
)

// maintenance is the work that keeps memory and reads bounded, but that no caller waits for. The
// store's owner runs it in short steps, so that it shares the processors fairly and stays deterministic.
type maintenance struct {
	isDue atomic.Bool
	// activeCharge is the total charge of the memtables that get writes.
	activeCharge atomic.Int64
	pruningCount atomic.Uint64

	mutex sync.Mutex
	// builders are unfinished. No two have the same input.
	builders []*runBuilder
	// err is permanent, since a builder cannot repeat a step.
	err error
}

// NeedsMaintenance reports whether Maintain may have work. It does not block.
func (s *Store) NeedsMaintenance() bool { return s.maintenance.isDue.Load() }

// Maintain does one step of the most urgent work: a few milliseconds of computation, or a few syncs.
func (s *Store) Maintain() error {
	m := &s.maintenance
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A write sets isDue after its effects are visible, so selectStep or a later call sees them.
	if m.isDue.Store(false); m.err != nil {
		return m.err
	}
	s.limitMemtables()
	if step := s.selectStep(); step != nil {
		m.err = step()
		m.isDue.Store(true)
	}
	return m.err
}

// limitMemtables freezes the largest memtable if those that get writes are too large together.
func (s *Store) limitMemtables() {
	if s.maintenance.activeCharge.Load() <= s.limits.getTotalMemtableBytes() {
		return
	}
	getCharge := func(c *collection) int64 { return c.view.Load().memtables[0].getCharge() }
	largest := slices.MaxFunc(s.listCollections(), func(a, b *collection) int { return cmp.Compare(getCharge(a), getCharge(b)) })
	largest.writeMutex.Lock()
	defer largest.writeMutex.Unlock()
	// A write may have frozen it meanwhile.
	if getCharge(largest) > 0 {
		largest.freezeMemtable()
	}
}

func (c *collection) needsWriteback() bool {
	return c.unsyncedBytes.Load() >= c.store.limits.getWritebackBytes()
}

// needsSorting keeps a scan or a flush from having to sort a whole memtable at once.
func (c *collection) needsSorting() bool {
	return c.view.Load().memtables[0].countUnsortedKeys() >= 2*c.store.limits.getStepEntryCount()
}

// selectStep returns the next step, or nil. Among runs, the one of the lowest level comes first.
func (s *Store) selectStep() func() error {
	var selected *collection
	var selectedLevel uint32
	for _, c := range s.listCollections() {
		if c.needsWriteback() {
			return c.syncLogs
		}
		if c.needsSorting() {
			return func() error {
				c.view.Load().memtables[0].sortKeys()
				return nil
			}
		}
		if level, isNeeded := c.view.Load().findLevelToBuild(); isNeeded && (selected == nil || level < selectedLevel) {
			selected, selectedLevel = c, level
		}
	}
	if selected != nil {
		return func() error { return s.continueRun(selected, selectedLevel) }
	}
	for _, c := range s.listCollections() {
		if step := c.selectPruningStep(); step != nil {
			return step
		}
	}
	for _, c := range s.listCollections() {
		if step := c.selectDeletedRangeStep(); step != nil {
			return step
		}
	}
	return nil
}

// listLevel returns the runs of one level, newest first.
func (v *view) listLevel(level uint32) []*run {
	start := slices.IndexFunc(v.runs, func(r *run) bool { return r.Level == level })
	end := start + 1
	for end < len(v.runs) && v.runs[end].Level == level {
		end++
	}
	return v.runs[start:end]
}

// findFullLevel returns the lowest level that has at least runCount runs.
func (v *view) findFullLevel(runCount int) (level uint32, found bool) {
	for index := 0; index < len(v.runs); {
		level = v.runs[index].Level
		count := len(v.listLevel(level))
		if count >= runCount {
			return level, true
		}
		index += count
	}
	return 0, false
}

// findLevelToBuild returns the lowest level of a run whose inputs are present.
func (v *view) findLevelToBuild() (level uint32, isNeeded bool) {
	if len(v.memtables) > 1 {
		return 0, true
	}
	level, isNeeded = v.findFullLevel(mergeWidth)
	return level + 1, isNeeded
}

func (v *view) isOverdue() bool {
	_, hasTooManyRuns := v.findFullLevel(maxRunsPerLevel + 1)
	return hasTooManyRuns || len(v.memtables) > maxMemtableCount
}

// continueRun does one step toward the collection's next run of level.
func (s *Store) continueRun(c *collection, level uint32) error {
	var builder *runBuilder
	if level > 0 {
		// This may find the rewrite of an input, which must finish first.
		runs := c.view.Load().listLevel(level - 1)
		builder = s.findBuilderOf(runs[len(runs)-mergeWidth:]...)
	} else {
		builder = s.findBuilder(func(b *runBuilder) bool { return b.collection == c && b.memtable != nil })
	}
	if builder != nil {
		return s.runBuilderStep(builder)
	}
	return s.addBuilder(c, func() *runBuilder { return c.newBuilderOfLevel(level) })
}

func (s *Store) findBuilder(isSelected func(*runBuilder) bool) *runBuilder {
	if index := slices.IndexFunc(s.maintenance.builders, isSelected); index >= 0 {
		return s.maintenance.builders[index]
	}
	return nil
}

// findBuilderOf returns the unfinished builder that reads one of runs, or nil.
func (s *Store) findBuilderOf(runs ...*run) *runBuilder {
	return s.findBuilder(func(b *runBuilder) bool { return b.memtable == nil && slices.Contains(runs, b.mergedRuns[0]) })
}

func (s *Store) addBuilder(c *collection, newBuilder func() *runBuilder) error {
	c.writeMutex.Lock()
	err := c.prepareWrites()
	c.writeMutex.Unlock()
	s.maintenance.builders = append(s.maintenance.builders, newBuilder())
	return err
}

func (s *Store) runBuilderStep(builder *runBuilder) error {
	if isFinished, err := builder.writeEntries(); err != nil || !isFinished {
		return err
	}
	s.maintenance.builders = slices.DeleteFunc(s.maintenance.builders, func(b *runBuilder) bool { return b == builder })
	return builder.installRun()
}

// newBuilderOfLevel takes the oldest of the memtables, or of the runs of the level below.
func (c *collection) newBuilderOfLevel(level uint32) *runBuilder {
	v := c.view.Load()
	if level == 0 {
		return c.newFlush(v.memtables[len(v.memtables)-1])
	}
	runs := v.listLevel(level - 1)
	return c.newMerge(runs[len(runs)-mergeWidth:])
}

// buildOverdueRuns bounds the memory of a collection that is being opened. It has work only if the
// index was discarded or the limits have shrunk.
func (c *collection) buildOverdueRuns() (err error) {
	for err == nil && c.view.Load().isOverdue() {
		level, _ := c.view.Load().findLevelToBuild()
		builder := c.newBuilderOfLevel(level)
		for isFinished := false; !isFinished && err == nil; {
			isFinished, err = builder.writeEntries()
		}
		if err == nil {
			err = builder.installRun()
		}
	}
	return err
}
