package check

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/workload"
)

// maxReportedViolations bounds the violations in one error.
const maxReportedViolations = 10

// Options relax the check.
type Options struct {
	// AllowDropped accepts transactions that never left the client.
	AllowDropped bool
	// AllowMissingReadback accepts a history without a complete readback.
	AllowMissingReadback bool
	// AddedMembers and FormerMembers are by collection. The readback need not go through the latter.
	AddedMembers, FormerMembers map[string][]string
}

// Violation is a broken promise or an invalid entry.
type Violation struct {
	// Line is 0 for a violation of the history as a whole.
	Line  int
	Cause string
}

// Error implements error.
func (v *Violation) Error() string {
	if v.Line == 0 {
		return v.Cause
	}
	return fmt.Sprintf("line %d: %s", v.Line, v.Cause)
}

func newViolation(line int, format string, arguments ...any) error {
	return &Violation{Line: line, Cause: fmt.Sprintf(format, arguments...)}
}

// Result counts what a check covered.
type Result struct {
	EntryCount, AppliedCount, RefusedCount, DroppedCount, UnknownCount int
	DependencyReadCount, WrittenKeyCount, ReadbackKeyCount             int
	// ClockError is the tolerance that a merged history gave the real-time comparisons.
	ClockError time.Duration
}

// Checker accumulates a history in compact form. It is not safe for concurrent use.
type Checker struct {
	options         Options
	logs            []*collectionLog
	logIndexByName  map[string]int
	clientIDByName  map[string]uint32
	clientCompanies []string
	result          Result
	// firstDroppedLine and firstUnknownLine are 0 if there is no such entry.
	firstDroppedLine, firstUnknownLine int
}

// NewChecker returns a Checker for a freshly prepared deployment of w, at any scale.
func NewChecker(w *workload.Workload, options Options) *Checker {
	c := &Checker{options: options, logIndexByName: map[string]int{}, clientIDByName: map[string]uint32{}}
	for index := range w.Collections {
		c.logs = append(c.logs, &collectionLog{Collection: &w.Collections[index], initialBalance: w.InitialBalance})
		c.logIndexByName[w.Collections[index].Name] = index
	}
	return c
}

// AddEntry adds the entry at line, in any order. It returns a *Violation if the
// entry is invalid by itself, after which the Checker must not be used.
func (c *Checker) AddEntry(line int, entry *history.Entry) error {
	c.result.EntryCount++
	c.result.ClockError = max(c.result.ClockError, time.Duration(entry.ClockErrorNs))
	switch entry.Status {
	case history.Applied:
		c.result.AppliedCount++
	case history.Refused:
		c.result.RefusedCount++
	case history.Dropped:
		c.result.DroppedCount++
		c.firstDroppedLine = cmp.Or(c.firstDroppedLine, line)
		if entry.Position != 0 {
			return newViolation(line, "a dropped transaction has position %d", entry.Position)
		}
		return nil
	case history.Unknown:
		c.result.UnknownCount++
		c.firstUnknownLine = cmp.Or(c.firstUnknownLine, line)
		return nil
	default:
		return newViolation(line, "status %q is not applied, refused, dropped or unknown", entry.Status)
	}
	if err := c.addTransaction(line, entry); err != nil {
		return &Violation{Line: line, Cause: err.Error()}
	}
	return nil
}

// CheckHistory checks the added entries, and is called once. Its error joins
// one *Violation per failed collection, because later ones in the same
// collection are usually consequences of the first.
func (c *Checker) CheckHistory() (Result, error) {
	switch {
	case c.result.EntryCount == 0:
		return c.result, newViolation(0, "the history is empty")
	case c.result.UnknownCount > 0:
		// A replay would be misleading: any of these may have applied.
		return c.result, newViolation(c.firstUnknownLine, "the status is unknown: the transaction was sent and has no receipt (%d such entries)",
			c.result.UnknownCount)
	case c.result.DroppedCount == c.result.EntryCount:
		return c.result, newViolation(0, "all %d transactions were dropped", c.result.EntryCount)
	}
	var violations []error
	if c.result.DroppedCount > 0 && !c.options.AllowDropped {
		violations = append(violations, newViolation(c.firstDroppedLine,
			"the transaction was dropped (%d such entries); --allow-dropped accepts that in overload and outage runs", c.result.DroppedCount))
	}
	c.checkEachLog(func(log *collectionLog) error {
		log.clockErrorNs = int64(c.result.ClockError)
		log.sortByPosition()
		return nil
	})
	violations = append(violations, c.checkEachLog(func(log *collectionLog) error {
		if err := log.checkOrder(); err != nil {
			return err
		}
		return cmp.Or(c.checkSourcePositions(log), log.replayTransactions(), log.checkOwnWrites())
	})...)
	readbackViolations := c.checkEachLog(func(log *collectionLog) error {
		isFormer := func(member string) bool { return slices.Contains(c.options.FormerMembers[log.Name], member) }
		return log.checkReadback(c.clientCompanies, slices.DeleteFunc(slices.Concat(log.Members, c.options.AddedMembers[log.Name]), isFormer))
	})
	for _, log := range c.logs {
		c.result.WrittenKeyCount += len(log.records)
		c.result.ReadbackKeyCount += log.readbackKeyCount
		c.result.DependencyReadCount += len(log.dependencyReads)
	}
	if len(violations) == 0 && !c.options.AllowMissingReadback {
		violations = readbackViolations
		if expectedCount := min(c.result.WrittenKeyCount, workload.MaxReadbackKeys); c.result.ReadbackKeyCount < expectedCount {
			violations = slices.Insert(violations, 0, newViolation(0,
				"the readback covers %d written keys through every member, expected %d: it is missing or the history is truncated",
				c.result.ReadbackKeyCount, expectedCount))
		}
	}
	return c.result, errors.Join(violations[:min(len(violations), maxReportedViolations)]...)
}

// checkEachLog runs checkLog on all collections in parallel, and returns the errors in collection order.
func (c *Checker) checkEachLog(checkLog func(*collectionLog) error) []error {
	errs := make([]error, len(c.logs))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, log := range c.logs {
		group.Go(func() error { errs[index] = checkLog(log); return nil })
	}
	_ = group.Wait()
	return slices.DeleteFunc(errs, func(err error) bool { return err == nil })
}

func (c *Checker) internClient(name string) uint32 {
	id, exists := c.clientIDByName[name]
	if !exists {
		company, _, _ := strings.Cut(name, "/")
		id = uint32(len(c.clientCompanies))
		c.clientIDByName[name], c.clientCompanies = id, append(c.clientCompanies, company)
	}
	return id
}
