package ledger

import "time"

// buildFormat4Rules returns the rules of v0.4.0. They are released, and must not change.
func buildFormat4Rules() Rules {
	rules := buildFormat3Rules()

	rules.MaxLogTimeDebt, rules.MaxIndebtedStep = time.Hour, 5*time.Second

	// Ordering.
	rules.RetainsAfterClosure = true
	rules.MeasuresFreshnessAtArrival = true
	rules.DefersIsolatedReads = true
	rules.HasByteSlowdowns = true
	rules.RepaysClockErrors = true
	rules.CopiesUnsharedEntries = true
	rules.AdoptsAfterRemoval = true
	rules.HasVersionHolds = true
	rules.HasJoiningMembers = true
	rules.RecordsDependencySplits = true

	// Outcomes and retries.
	rules.ChecksVersionsFirst = true
	rules.ConfirmsBindings = true
	rules.ChecksOtherEncodings = true
	rules.KeepsPrunedStatus = true
	rules.CopiesNoErasableValues = true

	// Budgets.
	rules.RequiresStepsPrefix = true

	// Contracts.
	rules.AttestsOnlyCommonState = true
	rules.SettlesAfterClosure = true
	rules.DecidesFollowUpsOnce = true
	rules.RefundsAfterDeparture = true
	rules.ProtectsFromPurges = true
	rules.LimitsVersionsByTimestamp = true
	rules.StoresOnlyLiteralRejections = true

	return rules
}
