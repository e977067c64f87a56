package ledger

// buildFormat4Rules returns the rules of the unreleased format, in the order of the fields of Rules.
// MinClientFormat stays at Format3, so that clients of v0.3.0 keep working.
func buildFormat4Rules() Rules {
	rules := buildFormat3Rules()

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

	// Decryption and authentication.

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

	// Block records and replies.

	return rules
}
