package client

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport/transporttest"
)

func TestForgedBundleChangesNoVerdictOfAnotherCluster(t *testing.T) {
	const clusterCount = 3
	for _, bundleCount := range []int{1, 2, maxJointBatchSize + 1} {
		queue := &pairingQueue{workers: newWorkerPool()}
		queue.workers.start(1)
		t.Cleanup(queue.workers.stop)
		var verifiers []*bundleVerifier
		var signers []crypto.Signer
		for range clusterCount {
			keys, err := crypto.GenerateThresholdKeys(rand.Reader, 1, 1)
			transporttest.RequireNoError(t, err)
			key, err := crypto.NewSuite().NewThresholdVerifier(keys.GroupKey, nil)
			transporttest.RequireNoError(t, err)
			signer, err := crypto.NewSuite().NewShareSigner(keys.Shares[0])
			transporttest.RequireNoError(t, err)
			verifiers, signers = append(verifiers, newBundleVerifier(&ledger.ReleaseKey{ThresholdVerifier: key}, queue)), append(signers, signer)
		}
		// The first round has no forgery. In the later ones, some clusters are already suspect.
		for round, forgedIndex := range []int{-1, 1, 0, 1, -1} {
			// The only worker is occupied until every bundle is queued.
			isQueued := make(chan struct{})
			queue.workers.post(func() { <-isQueued })
			var pending sync.WaitGroup
			verdicts, expected := make([]bool, clusterCount*bundleCount), make([]bool, clusterCount*bundleCount)
			for index := range verdicts {
				statement, signer := fmt.Appendf(nil, "round %d, bundle %d", round, index), signers[index%clusterCount]
				if expected[index] = index != forgedIndex; !expected[index] {
					signer = signers[(index+1)%clusterCount]
				}
				pending.Add(1)
				verifiers[index%clusterCount].verifyBundle(statement, signer.Sign(ledger.FrameStatement(statement)), func(isValid bool) {
					verdicts[index] = isValid
					pending.Done()
				})
			}
			close(isQueued)
			if pending.Wait(); !slices.Equal(verdicts, expected) {
				t.Errorf("round %d with %d bundles per cluster has the verdicts %v, expected %v", round, bundleCount, verdicts, expected)
			}
		}
	}
}
