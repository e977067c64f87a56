package filter

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// BenchmarkCertifyBatch measures the last row's work for one batch, with valid
// shares and with an invalid share of executor 0 in every release.
func BenchmarkCertifyBatch(b *testing.B) {
	f := getStandardFixture(0)
	log := f.logs[0]
	lastRow := certifier{key: require.Value(f.directory.GetReleaseVerifier(testCluster)), isCombining: true, quorum: 2}
	for _, isValid := range []bool{true, false} {
		for _, releaseCount := range []int{1, 8, maxBatchReleases} {
			quorums := make([][]*releaseCopy, releaseCount)
			for index := range quorums {
				for sender := range lastRow.quorum {
					share := log.shares[sender][index%len(log.releases)].GetRelease()
					statement := require.Value(ledger.ParseStatement(log.id, testCluster, share.Statement))
					quorums[index] = append(quorums[index], &releaseCopy{sender, statement, share.Body, share.Signature, false, nil})
				}
				if !isValid {
					quorums[index][0].signature = f.shareSigners[0].Sign(secret)
				}
			}
			b.Run(fmt.Sprintf("valid=%t/releases=%d", isValid, releaseCount), func(b *testing.B) {
				for b.Loop() {
					lastRow.certifyBatch(quorums)
				}
			})
		}
	}
}
