package promises

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/test/harness"
)

const (
	finalClockOffset = 26 * time.Hour
	// A block adds at most ledger.MaxLogTimeStep to the log time. The steps are shorter while the load's outcomes and claims expire.
	longClockStep, shortClockStep = 580 * time.Second, 3 * time.Minute
	expiryStart, expiryEnd        = ledger.OutcomeRetention - 2*longClockStep, ledger.OutcomeRetention + 2*ledger.ClaimValidity
	// In each short step, every shared collection gets this many reused keys, and transactions of 100 kB, which cause merges of the index.
	reusesPerShortStep, fillersPerShortStep = 4, 4
	refusedExitCode                         = 3
)

var shouldAdvanceClocks = flag.Bool("advance-clocks", false, "after the faults, advance all clocks by 26 hours, and compare the members' records")

// expiryCheck uses the load's idempotency keys again while their outcomes expire. Each executor drops those when it
// happens to merge its index, and members compare no results, so only their records show a difference.
type expiryCheck struct {
	*injector
	clock      *harness.WallClock
	collection string
	// unusedCalls each have another idempotency key.
	unusedCalls []*call
	// isAppliedByKey has the record that each reuse puts.
	isAppliedByKey map[string]bool
}

// compareMembersAcrossExpiry follows finishLoad. The SDK clients of this process are unusable afterwards.
func (in *injector) compareMembersAcrossExpiry(clock *harness.WallClock) {
	in.RestartWithClock(clock)
	var checks []*expiryCheck
	for _, collection := range slices.Sorted(maps.Keys(in.load.layout.Members)) {
		if len(in.load.layout.Members[collection]) > 1 {
			checks = append(checks, &expiryCheck{in, clock, collection, in.listReusableCalls(collection), map[string]bool{}})
		}
	}
	for offset := time.Duration(0); offset < finalClockOffset; {
		isExpiring := offset >= expiryStart && offset < expiryEnd
		offset += map[bool]time.Duration{false: longClockStep, true: shortClockStep}[isExpiring]
		clock.SetOffset(offset)
		var waits []func()
		for _, check := range checks {
			waits = append(waits, check.startStep(offset, isExpiring)...)
		}
		for _, wait := range waits {
			wait()
		}
	}
	for _, check := range checks {
		check.compareRecords()
	}
	in.CheckLogs(in.reportableNodes...)
}

// listReusableCalls returns, in random order, one call for each key that an unscoped client chose and that needs a claim.
// The SDK chooses the key of an approval.
func (in *injector) listReusableCalls(collection string) (calls []*call) {
	isListed := map[outcomeKey]bool{}
	for _, c := range in.load.Calls {
		r := c.Request
		if r.Collection == collection && c.hasReceipt() && c.isRecorded() && r.describeKey() == "untagged key" &&
			!r.hasOperation("approve") && in.findProfile(r.Credential) != "" && !isListed[r.getOutcomeKey()] {
			isListed[r.getOutcomeKey()], calls = true, append(calls, c)
		}
	}
	in.random.Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
	return calls
}

// findProfile returns "" unless c is an unscoped credential.
func (in *injector) findProfile(c *credential) string {
	index := slices.IndexFunc(listCredentials(in.load.layout, c.Company)[:unscopedCount], func(each *credential) bool { return each.Name == c.Name })
	if index < 0 || c.isUser() {
		return ""
	}
	return in.GetClientProfilePath(c.Company, index)
}

func (e *expiryCheck) startCommand(profilePath string, arguments ...string) *harness.Command {
	return e.clock.StartCommand(append(arguments, "--profile", profilePath, "--timeout", harness.Timeout.String())...)
}

// startStep causes at least one block, and returns the functions that wait for its commands.
func (e *expiryCheck) startStep(offset time.Duration, isExpiring bool) (waits []func()) {
	startWrite := func(keyCount, keyBytes int) {
		arguments := []string{"tx", e.collection}
		for index := range keyCount {
			arguments = append(arguments, "put", fmt.Sprintf("filler/%s/%d/%0*d", offset, len(waits), keyBytes, index), "1", ",")
		}
		command := e.startCommand(e.GetClientProfilePath(e.load.layout.Members[e.collection][0], 0), arguments[:len(arguments)-1]...)
		waits = append(waits, func() { command.WaitForSuccess() })
	}
	switch {
	case isExpiring:
		for range fillersPerShortStep {
			startWrite(100, 980)
		}
		// On a slow machine the load leaves fewer keys. One is kept for the last step.
		for range min(reusesPerShortStep, len(e.unusedCalls)-1) {
			waits = append(waits, e.startReuse(offset))
		}
	case offset > ledger.RetryPeriod-longClockStep && offset <= ledger.RetryPeriod, offset >= finalClockOffset:
		waits = append(waits, e.startReuse(offset))
	default:
		startWrite(1, 1)
	}
	return waits
}

// startReuse puts a new record under the idempotency key of an earlier transaction.
func (e *expiryCheck) startReuse(offset time.Duration) (wait func()) {
	if len(e.unusedCalls) == 0 {
		e.t.Fatalf("the load has too few transactions with untagged keys in %s", e.collection)
	}
	earlier, key := e.unusedCalls[0], fmt.Sprint("reuse/", len(e.unusedCalls))
	e.unusedCalls = e.unusedCalls[1:]
	command := e.startCommand(e.findProfile(earlier.Request.Credential), "put", e.collection, key, "1", "--idempotency-key", earlier.Request.IdempotencyKey)
	return func() {
		exitError, isExitError := errors.AsType[*exec.ExitError](command.WaitForExit())
		isApplied := !isExitError || exitError.ExitCode() != refusedExitCode
		if e.isAppliedByKey[key] = isApplied; isApplied {
			command.WaitForSuccess()
		}
		if isApplied && offset <= ledger.RetryPeriod && earlier.Status == client.StatusApplied || !isApplied && offset >= finalClockOffset {
			e.t.Errorf("after %s, isApplied is %t for a put with the idempotency key of %s", offset, isApplied, earlier)
		}
	}
}

// compareRecords requires that every member has the same records, and among them those of exactly the applied reuses.
func (e *expiryCheck) compareRecords() {
	members := e.load.layout.Members[e.collection]
	var expected []string
	for index, member := range members {
		profilePath := e.GetClientProfilePath(member, 0)
		// The member has executed every earlier transaction once it has executed this one.
		e.startCommand(profilePath, "delete", e.collection, "absent").WaitForSuccess()
		output := e.startCommand(profilePath, "scan", e.collection, "--json").WaitForSuccess()
		for key, isApplied := range e.isAppliedByKey {
			if strings.Contains(output, `"`+key+`"`) != isApplied {
				e.t.Errorf("isApplied is %t for the put of %s in %s, which the records of %s contradict", isApplied, key, e.collection, member)
			}
		}
		records := strings.Split(output, "\n")
		if index == 0 {
			expected = records
		} else if !slices.Equal(records, expected) {
			e.t.Errorf("%s and %s have different records in %s after %s: %d and %d", members[0], member, e.collection, finalClockOffset, len(expected)-1, len(records)-1)
		}
	}
	e.t.Logf("%s has %d records after %s and %d reused keys", e.collection, len(expected)-1, finalClockOffset, len(e.isAppliedByKey))
}
