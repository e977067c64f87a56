package client

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// openEditedProfile opens a new profile after edit has changed it.
func openEditedProfile(t *testing.T, cluster *submissiontest.Cluster, edit func(*wire.ClientProfile)) *Client {
	profile := require.Value(config.LoadClientProfile(cluster.WriteProfile()))
	edit(profile)
	path := t.TempDir() + "/profile.json"
	require.NoError(t, config.SaveClientProfile(path, profile))
	client := require.Value(Open(path))
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

func expireKeyLease(profile *wire.ClientProfile) {
	profile.IssuedAt -= 2 * int64(DefaultKeyLease/time.Second)
}

// epochUse counts the submissions that the orderers received.
type epochUse struct{ probeCount, firstEpochCount atomic.Int64 }

func (u *epochUse) observe(cluster *submissiontest.Cluster, behavior submissiontest.Behavior) {
	cluster.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
		if len(received.Body.Ciphertext) == 0 {
			u.probeCount.Add(1)
		} else if received.Envelope.KeyEpoch == 0 {
			u.firstEpochCount.Add(1)
		}
		return behavior(orderer, received)
	})
}

func TestRotationLosesAndRepeatsNothing(t *testing.T) {
	cluster, use := submissiontest.StartCluster(t), &epochUse{}
	client := openClient(t, cluster)
	var isRotated atomic.Bool
	use.observe(cluster, func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
		answer := submissiontest.AnswerCorrectly(orderer, received)
		if isRotated.CompareAndSwap(false, true) {
			cluster.RotateKey("maker", 1)
			return nil
		}
		return answer
	})
	if receipt := requireStatus(t, submitAsync(t.Context(), client, increment), StatusApplied).Receipt; receipt.ID.Position != 1 {
		t.Errorf("got ID %s, expected that of the first copy", receipt.ID)
	}
	requireCounter(t, client, 1)
	if count := use.probeCount.Load(); count != 0 {
		t.Errorf("%d probes within the lease", count)
	}
}

func TestOldProfileSendsNothingToRetiredKey(t *testing.T) {
	cluster, use := submissiontest.StartCluster(t), &epochUse{}
	cluster.RotateKey("maker", 1)
	client := openEditedProfile(t, cluster, expireKeyLease)
	// The first orderer withholds the notice, which must not make the client use the profile's key.
	var hasWithheld atomic.Bool
	use.observe(cluster, func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
		if hasWithheld.CompareAndSwap(false, true) {
			return nil
		}
		return submissiontest.AnswerCorrectly(orderer, received)
	})
	const transactionCount = 300
	var pending []<-chan Result
	for range transactionCount {
		pending = append(pending, submitAsync(t.Context(), client, increment))
	}
	for _, results := range pending {
		requireStatus(t, results, StatusApplied)
	}
	requireCounter(t, client, transactionCount)
	if count := use.firstEpochCount.Load(); count != 0 {
		t.Errorf("%d submissions were encrypted to the retired key", count)
	}
}

func TestIdleClientProbesAfterItsLease(t *testing.T) {
	cluster, use := submissiontest.StartCluster(t), &epochUse{}
	client := openClient(t, cluster, WithKeyLease(0))
	requireStatus(t, submitAsync(t.Context(), client, increment), StatusApplied)
	cluster.RotateKey("maker", 1)
	use.observe(cluster, submissiontest.AnswerCorrectly)
	requireCounter(t, client, 1)
	if count := use.firstEpochCount.Load(); count != 0 {
		t.Errorf("%d submissions were encrypted to the retired key", count)
	}
}

func TestDefaultClientSendsNothingToRetiredKey(t *testing.T) {
	// One orderer lies and one lags. The other two know of the rotation, but the client may not hear from them.
	for name, impairInformedOrderers := range map[string]func(*simulatedCluster){
		"reachable":   func(*simulatedCluster) {},
		"unreachable": func(c *simulatedCluster) { c.setDown(true, 2, 3) },
		"slow": func(c *simulatedCluster) {
			c.runLocked(func() { c.getDelay = func(index int) time.Duration { return time.Duration(index/2) * time.Minute } })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, c *simulatedCluster) {
				requireStatus(t, submitAsync(t.Context(), c.client, increment), StatusApplied)
				c.RotateKey("maker", 1)
				c.runLocked(func() { c.staleOrdererCount = 2 })
				impairInformedOrderers(c)
				use := &epochUse{}
				use.observe(c.Cluster, submissiontest.AnswerCorrectly)
				started := openClient(t, c.Cluster, func(o *options) { o.dial = c.dial })
				requireStatus(t, submitAsync(t.Context(), started, increment), StatusApplied)
				time.Sleep(keyCheckValidity)
				requireCounter(t, c.client, 2)
				if count := use.firstEpochCount.Load(); count != 0 {
					t.Errorf("%d submissions were encrypted to the retired key", count)
				}
			})
		})
	}
}

func TestSlowKeyReportsDoNotStarveGrowingBatch(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		const delay = 2 * keyCheckValidity
		c.runLocked(func() { c.getDelay = func(int) time.Duration { return delay } })
		startedAt, first := time.Now(), submitAsync(t.Context(), c.client, increment)
		for range 100 {
			time.Sleep(keyCheckValidity / 4)
			submitAsync(t.Context(), c.client, increment)
		}
		if waited := requireStatus(t, first, StatusApplied).SentAt.Sub(startedAt); waited > 2*delay {
			t.Errorf("the first transaction was sent after %s, expected about %s", waited, delay)
		}
	})
}

func TestProfileWithUncommittedRotationUsesCurrentKey(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	client := openEditedProfile(t, cluster, func(profile *wire.ClientProfile) {
		otherKey := cluster.Directory.FindCollection(ledger.CollectionID(cluster.Consortium.Shared)).PublicKey
		profile.KeyRotations = []*wire.Change{{Collection: uint64(cluster.Directory.ComputeCollectionID("maker")), KeyEpoch: 1, PublicKey: otherKey}}
	})
	requireStatus(t, submitAsync(t.Context(), client, increment), StatusApplied)
	requireCounter(t, client, 1)
}

func TestLateReplyDoesNotRestoreRetiredKey(t *testing.T) {
	var key collectionKey
	key.initialize(&wire.ClientProfile{}, &ledger.Collection{}, DefaultKeyLease)
	for _, epoch := range []uint32{2, 1} {
		key.confirmKey(submission.PublicKey{Epoch: epoch}, time.Now())
	}
	if epoch := key.current.Load().Epoch; epoch != 2 {
		t.Errorf("got key epoch %d, expected 2", epoch)
	}
}

func TestFailedProbeEndsWaitingCallsAsNotSent(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	client := openEditedProfile(t, cluster, expireKeyLease)
	cluster.SetBehavior(submissiontest.RejectWith(wire.RejectionReason_REJECTION_REASON_UNKNOWN_COLLECTION))
	err := requireStatus(t, submitAsync(t.Context(), client, increment), StatusNotSent).Err
	if _, isUnknown := errors.AsType[*UnknownError](err); isUnknown || !strings.Contains(err.Error(), "unknown_collection") {
		t.Errorf("got error %v, expected one that only quotes the rejection", err)
	}

	probed := make(chan struct{}, 1)
	cluster.SetBehavior(func(*submissiontest.Orderer, *ledger.Submission) *wire.Message {
		select {
		case probed <- struct{}{}:
		default:
		}
		return nil
	})
	results := submitAsync(t.Context(), client, increment)
	transporttest.ReceiveValue(t, probed)
	require.NoError(t, client.Close())
	if err := requireStatus(t, results, StatusNotSent).Err; !errors.Is(err, ErrClosed) {
		t.Errorf("got error %v, expected ErrClosed", err)
	}
}
