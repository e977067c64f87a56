package client

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// generateReleaseKey returns a function that makes an orderer's answer one under a new key of shard 0.
func (c *simulatedCluster) generateReleaseKey(generation uint32) func(*wire.Message) {
	suite, cluster := crypto.NewSuite(), c.client.engine.clusters[0].id
	keys := require.Value(crypto.GenerateThresholdKeys(rand.Reader, 1, 1))
	authority := require.Value(suite.NewSigner(c.Consortium.GetMember(cluster.Company).AuthoritySeed))
	certificate := wire.Encode(ledger.CertifyReleaseKey(authority, cluster, &wire.ClusterKeys{ReleaseKey: keys.GroupKey, ShareGeneration: generation}))
	signer := require.Value(suite.NewShareSigner(keys.Shares[0]))
	return func(answer *wire.Message) {
		if receipts := answer.GetReceipts(); receipts != nil {
			receipts.KeyCertificate, receipts.Signature = certificate, signer.Sign(ledger.FrameStatement(receipts.Statement))
		} else if report := answer.GetKeyCheck(); report != nil {
			report.KeyCertificate = certificate
		}
	}
}

func (c *simulatedCluster) submitWithEdit(t *testing.T, editAnswer func(*wire.Message), expected Status) Result {
	t.Helper()
	c.runLocked(func() { c.editAnswer = editAnswer })
	time.Sleep(keyCheckValidity)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	return requireStatus(t, submitAsync(ctx, c.client, increment), expected)
}

func TestClientRefusesNewReceiptUnderRetiredReleaseKey(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		secondKey, thirdKey := c.generateReleaseKey(1), c.generateReleaseKey(2)
		c.submitWithEdit(t, secondKey, StatusApplied)
		c.submitWithEdit(t, nil, StatusUnknown)
		c.submitWithEdit(t, thirdKey, StatusApplied)
		c.submitWithEdit(t, secondKey, StatusUnknown)
	})
}

func TestClientLearnsReleaseKeyFromKeyCheck(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		secondKey := c.generateReleaseKey(1)
		c.submitWithEdit(t, func(answer *wire.Message) {
			if answer.GetReceipts() == nil {
				secondKey(answer)
			}
		}, StatusUnknown)
	})
}

// Only the preferred orderer answers promptly. It hides the later key, and signs the probe's answer with the retired one.
func TestClientAwaitsKeyReportOfHonestOrderer(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		c.client.engine.getCatalog().collections["maker"].key.confirmedAt.Store(&time.Time{})
		c.getDelay = func(ordererIndex int) time.Duration { return time.Duration(min(ordererIndex, 1)) * time.Minute }
		c.submitWithEdit(t, nil, StatusNotSent)
		time.Sleep(2 * time.Minute)
	})
}

// This is the boundary of the guarantee. A BLS signature is unique and has no date, so a proof that g+1 retired
// shares sign after the replacement has the same bytes as one that the cluster signed before it.
func TestProofUnderRetiredReleaseKeyVerifiesAndIsMarked(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		earlier := c.submitWithEdit(t, nil, StatusApplied).Receipt.BuildProof(Disclosure{})
		current := c.submitWithEdit(t, c.generateReleaseKey(1), StatusApplied).Receipt.BuildProof(Disclosure{})
		informed := c.client
		c.client = openClient(t, c.Cluster, func(o *options) { o.dial = c.dial })
		forged := c.submitWithEdit(t, nil, StatusApplied).Receipt.BuildProof(Disclosure{})
		for _, proof := range [][]byte{earlier, forged} {
			if !require.Value(informed.VerifyProof(proof)).IsKeyRetired || require.Value(c.client.VerifyProof(proof)).IsKeyRetired {
				t.Error("IsKeyRetired is not set exactly at the client that knows the later key")
			}
		}
		for _, verifier := range []*Client{informed, c.client} {
			if evidence := require.Value(verifier.VerifyProof(current)); evidence.IsKeyRetired || evidence.KeyGeneration != 1 {
				t.Errorf("key generation %d, retired: %v", evidence.KeyGeneration, evidence.IsKeyRetired)
			}
		}
	})
}
