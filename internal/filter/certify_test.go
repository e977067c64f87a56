package filter

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// Unanimous shares skip the pairing and the hash of the body, so nothing less may take that path.
func TestOnlyUnanimousSharesSkipVerification(t *testing.T) {
	spec := newStandardSpec(0)
	spec.executorFaults, spec.blockCounts = 2, [2]int{1, 0}
	f := newFixture(spec)
	log := f.logs[0]
	lastRow := certifier{key: require.Value(f.directory.GetReleaseVerifier(testCluster)), isCombining: true, quorum: 3, neighborCount: 5}
	for name, test := range map[string]struct {
		copyCount   int
		forge       func([]*releaseCopy)
		isCertified bool
	}{
		"all shares, one with another body": {5, func(copies []*releaseCopy) { copies[0].body = secret }, true},
		"a quorum with two replayed shares": {3, func(copies []*releaseCopy) {
			copies[0].signature, copies[1].signature = copies[2].signature, copies[2].signature
		}, false},
	} {
		var copies []*releaseCopy
		for sender := range test.copyCount {
			share := log.shares[sender][0].GetRelease()
			statement := require.Value(ledger.ParseStatement(log.id, testCluster, share.Statement))
			copies = append(copies, &releaseCopy{sender, statement, share.Body, share.Signature, false, nil})
		}
		test.forge(copies)
		result := lastRow.certifyBatch([][]*releaseCopy{copies})
		certified := result.certified[0]
		if (certified != nil) != test.isCertified || result.faults[0] == nil ||
			certified != nil && !isEqual(certified.buildMessage(), log.releases[0]) {
			t.Errorf("%s: the result is %+v, with the faults %v", name, certified, result.faults)
		}
	}
}
