package ledger

import "time"

// buildFormat3Rules returns the rules of v0.3.0. They are released, and must not change.
func buildFormat3Rules() Rules {
	rules := buildFormat2Rules()

	rules.MaxBundleVectorEntries = 256 * 16384
	rules.CheckpointWork = 1500 * time.Millisecond
	rules.CheckpointTimeout, rules.MinPinnedBytes, rules.BlockOverheadBytes = 10*time.Second, 128<<10, 1<<10

	// Ordering.
	rules.HasHeaderExtension = true
	rules.HasMembershipChanges = true
	rules.AdvancesOnlyReadDependencies = true
	rules.HasLongVectors = true
	rules.HasBlockBudget = true
	rules.DeliversByFinalization = true
	rules.ChargesWork = true
	rules.HasTimedCheckpoints = true
	rules.HasRestarts = true
	rules.HasLogRetention = true
	rules.HasVersionRetention = true

	// Decryption and authentication.
	rules.HasPermissions = true
	rules.MarksFeedQueries = true
	rules.MinClientFormat = Format3

	// Outcomes and retries.
	rules.ReportsFormat1Mismatch = true
	rules.OwnsIdempotencyKeys = true
	rules.RecordsClientKey = true
	rules.WithholdsUnconfirmedRequests = true
	rules.ComparesCanonicalCalls = true

	// Budgets.
	rules.DeclaresSteps = true
	rules.AllowsWideTransactions = true
	rules.StagesValues = true

	// Contracts.
	rules.HasMessages = true
	rules.HasReverseScans = true
	rules.RefusesUnreachedPositions = true

	// Block records and replies.
	rules.HasSecretSaltSeeds = true
	rules.HidesUnreadablePositions = true

	return rules
}
