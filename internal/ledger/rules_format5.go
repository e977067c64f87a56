package ledger

// buildFormat5Rules returns the rules of the unreleased format, in the order of the fields of Rules.
// MinClientFormat stays at Format3, so that clients of v0.4.0 keep working.
func buildFormat5Rules() Rules {
	rules := buildFormat4Rules()

	rules.CountsPerShard, rules.MaxTotalBlockBytes = true, MaxTotalBlockBytes

	// Ordering.
	rules.CertifiesCrossBatches = true
	rules.HasLanes = true
	rules.RotatesAuthorities = true
	rules.HasSingleHeaderMessage = true
	rules.HasCollectionIntervals = true

	// Decryption and authentication.

	// Outcomes and retries.

	// Budgets.
	rules.HasCompactStaging = true
	rules.ScalesQueryBudget = true

	// Contracts.
	rules.HasScanRanges = true
	rules.HasDiscoveredKeys = true
	rules.RecommendsDryRuns = true
	rules.QueriesContracts = true
	rules.SendsOnlyFromMajority = true

	// Block records and replies.
	rules.ExpiresTombstones = true

	return rules
}
