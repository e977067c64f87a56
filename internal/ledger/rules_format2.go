package ledger

import "time"

// buildFormat2Rules returns the rules of v0.2.0. They are released, and must not change.
func buildFormat2Rules() Rules {
	numbers := buildFormat1Rules().HeaderNumbers
	numbers.ReservedBytesPerCharge = 1 << 20
	numbers.TransactionWork, numbers.SessionWork = 30*time.Microsecond, 100*time.Microsecond
	numbers.MinClockStepBack, numbers.MaxLogTimeStep = 61*time.Second, 10*time.Minute
	return Rules{
		HeaderNumbers:             numbers,
		AcceptsSubmissions:        true,
		HasClockEras:              true,
		HasReplyReservations:      true,
		HasRemoteSections:         true,
		HasDelegationKeys:         true,
		HasSessions:               true,
		HasExpiringOutcomes:       true,
		HasOutcomeCopies:          true,
		MarksProvisionalRefusals:  true,
		PlansOnlyAdmitted:         true,
		RanksExpensiveRetries:     true,
		LoadsFairly:               true,
		ExemptsSubmittedBytes:     true,
		HasChargeMarkers:          true,
		InterleavesQueries:        true,
		HasCorrectedDialect:       true,
		RejectsLossyJSON:          true,
		HasStableMessages:         true,
		HasOrderedApprovals:       true,
		PrunesAllContracts:        true,
		CountsContractsPerCompany: true,
		ReportsLogTime:            true,
		KeepsWriteOrder:           true,
		StoresBundlesSeparately:   true,
		ReleasesEmptyBundles:      true,
		HasSnapshots:              true,
	}
}
