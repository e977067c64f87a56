package reshare

import (
	"bytes"
	"crypto/rand"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

var testCluster = ledger.ClusterID{Company: 1, Shard: 1}

// ceremony is a resharing that has started. old and configs are by executor index.
type ceremony struct {
	t            *testing.T
	directory    *ledger.Directory
	authority    crypto.Signer
	old, configs []*wire.NodeConfig
	encoded      *wire.ReshareTranscript
}

func startCeremony(t *testing.T, executorFaults int, replacedIndexes ...int) *ceremony {
	return startCeremonyWithKey(t, false, executorFaults, replacedIndexes...)
}

func startCeremonyWithKey(t *testing.T, replacesReleaseKey bool, executorFaults int, replacedIndexes ...int) *ceremony {
	spec := provisiontest.NewPairSpec(2, 0)
	spec.ExecutorFaults = executorFaults
	consortium := provisiontest.NewConsortium(crypto.NewSuite(), spec)
	member := consortium.GetMember(testCluster.Company)
	c := &ceremony{t: t, directory: member.Directory, authority: require.Value(crypto.NewSuite().NewSigner(member.AuthoritySeed))}
	var replacements []*wire.NodeConfig
	for _, nodeConfig := range consortium.Nodes {
		if node := ledger.NodeID(nodeConfig.Node); node.Cluster() == testCluster && node.Role() == ledger.RoleExecutor {
			c.old, c.configs = append(c.old, nodeConfig), append(c.configs, proto.CloneOf(nodeConfig))
			if slices.Contains(replacedIndexes, node.Index()) {
				replacements = append(replacements, c.configs[node.Index()])
			}
		}
	}
	_, recoveryKey, err := seal.GenerateMessageKey(rand.Reader)
	require.NoError(t, err)
	c.encoded = require.Value(Start(rand.Reader, c.directory, c.authority, 0, 1, recoveryKey, replacesReleaseKey, replacements))
	return c
}

func (c *ceremony) verify() *Transcript {
	return require.Value(Verify(c.directory, testCluster.Company, c.encoded))
}

func (c *ceremony) advance(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		require.NoError(c.t, c.verify().Advance(rand.Reader, c.configs[index]))
	}
}

// getParticipant lets a test act with the keys of nodeConfig.
func (c *ceremony) getParticipant(nodeConfig *wire.NodeConfig) *participant {
	return &participant{
		Transcript: c.verify(), random: rand.Reader, config: nodeConfig, index: ledger.NodeID(nodeConfig.Node).Index(),
		signer: require.Value(crypto.NewSuite().NewShareSigner(nodeConfig.ReleaseShare)),
	}
}

// expectError requires that nodeConfig's next step fails with expected.
func (c *ceremony) expectError(nodeConfig *wire.NodeConfig, expected string) {
	c.t.Helper()
	transcript, err := Verify(c.directory, testCluster.Company, c.encoded)
	if err == nil {
		err = transcript.Advance(rand.Reader, proto.CloneOf(nodeConfig))
	}
	if err == nil || !strings.Contains(err.Error(), expected) {
		c.t.Errorf("error %v, expected %q", err, expected)
	}
}

func TestCeremonyReplacesEveryShare(t *testing.T) {
	require.SkipIfShort(t)
	for executorFaults, replacedIndexes := range map[int][]int{1: {1}, 2: {0, 3}} {
		c := startCeremony(t, executorFaults, replacedIndexes...)
		for visitCount := 0; len(c.verify().ListAwaited()) > 0; visitCount++ {
			if visitCount == 3*len(c.configs) {
				t.Fatalf("g=%d: no end after %d visits", executorFaults, visitCount)
			}
			c.advance(c.verify().ListAwaited()[0])
		}
		complete := proto.CloneOf(c.encoded)
		if c.advance(0, 1, 2); !proto.Equal(complete, c.encoded) {
			t.Errorf("g=%d: a repeated step changes a complete transcript", executorFaults)
		}
		nextKeys := c.verify().NextKeys
		for index, nodeConfig := range c.configs {
			old, state := c.old[index], nodeConfig.Reshare
			oldKey := old.CollectionSecrets[0].Share
			for _, secret := range [][]byte{old.ReleaseShare, state.NextShare, state.DecryptionSecret, oldKey.Scalar, oldKey.MacKey} {
				if bytes.Contains(wire.Encode(c.encoded), secret) {
					t.Errorf("g=%d: the transcript holds a secret of executor %d", executorFaults, index)
				}
			}
			if !slices.Contains(replacedIndexes, index) {
				if require.NoError(t, SwitchShare(nodeConfig)); !bytes.Equal(nodeConfig.ReleaseShare, old.ReleaseShare) {
					t.Errorf("g=%d: executor %d switched before its directory", executorFaults, index)
				}
			}
			keys := ledger.FindEncodedClusterKeys(nodeConfig.Directory, testCluster)
			keys.ShareKeys, keys.ShareGeneration = nextKeys.ShareKeys, nextKeys.ShareGeneration
			require.NoError(t, SwitchShare(nodeConfig))
			if stored := wire.Encode(nodeConfig); bytes.Contains(stored, old.ReleaseShare) || bytes.Contains(stored, state.DecryptionSecret) || !isShareOf(nodeConfig.ReleaseShare, nextKeys, index) {
				t.Errorf("g=%d: executor %d keeps an old secret, or lacks its new share", executorFaults, index)
			}
			c.requireNewKeyShares(index)
			stale := proto.CloneOf(old)
			if stale.Directory = nodeConfig.Directory; SwitchShare(stale) == nil {
				t.Errorf("g=%d: the old configuration of executor %d accepts the new generation", executorFaults, index)
			}
		}
	}
}

// An operator who has started over may still carry the first transcript to the survivors.
func TestAbandonedTranscriptErasesNoConfirmedShare(t *testing.T) {
	c := startCeremony(t, 1, 2)
	c.advance(2)
	abandoned := c.encoded
	c.encoded = require.Value(Start(rand.Reader, c.directory, c.authority, 0, 2, c.verify().Request.RecoveryKey, false, c.configs[2:]))
	c.advance(2, 0, 1, 0, 1, 2)
	nextKeys := c.verify().NextKeys
	c.encoded = abandoned
	for _, index := range []int{0, 1, 0, 1} {
		if err := c.verify().Advance(rand.Reader, c.configs[index]); err == nil {
			t.Errorf("executor %d takes a step in the abandoned transcript", index)
		}
	}
	for index, survivor := range c.configs[:2] {
		ledger.FindEncodedClusterKeys(survivor.Directory, testCluster).ShareKeys = nextKeys.ShareKeys
		require.NoError(t, SwitchShare(survivor))
		c.requireNewKeyShares(index)
	}
}

func TestEarlierCopyOfTranscriptErasesNoConfirmedShare(t *testing.T) {
	c := startCeremony(t, 1, 2)
	c.advance(0, 1, 2)
	earlierCopy := proto.CloneOf(c.encoded)
	c.advance(0, 1, 2, 0)
	confirmed := []*wire.NodeConfig{proto.CloneOf(c.configs[0]), proto.CloneOf(c.configs[1]), proto.CloneOf(c.configs[2])}
	c.encoded = earlierCopy
	c.advance(0, 1, 2, 0)
	for index, expected := range confirmed {
		if !proto.Equal(c.configs[index], expected) {
			t.Errorf("the earlier copy changed the shares of executor %d", index)
		}
	}
}

func TestWrongDealingNamesItsDealer(t *testing.T) {
	const blame = "maker-s1-executor1 signed a wrong dealing"
	deal := func(c *ceremony, secret []byte, alter func(p *participant, subShares [][]byte)) {
		c.advance(0, 1, 2)
		commitments, subShares, err := crypto.DealShare(rand.Reader, secret, 2, 3)
		require.NoError(t, err)
		p := c.getParticipant(proto.CloneOf(c.configs[1]))
		alter(p, subShares)
		_ = p.publishDealing(commitments, subShares, require.Value(p.dealCollectionKeys())) // It detects wrong commitments too.
	}
	c := startCeremony(t, 1, 2)
	deal(c, c.old[2].ReleaseShare, func(*participant, [][]byte) {})
	c.expectError(c.configs[0], blame)

	c = startCeremony(t, 1, 2)
	deal(c, c.old[1].ReleaseShare, func(_ *participant, subShares [][]byte) { subShares[2] = subShares[0] })
	c.advance(0, 1)
	c.expectError(c.configs[2], blame)
	if awaited := c.verify().ListAwaited(); !slices.Equal(awaited, []int{2}) {
		t.Errorf("the transcript awaits %v, expected the replacement", awaited)
	}

	c = startCeremony(t, 1, 2)
	deal(c, c.old[1].ReleaseShare, func(p *participant, _ [][]byte) {
		other := &wire.CollectionSecret{Collection: p.config.CollectionSecrets[0].Collection, Secret: make([]byte, 32)}
		p.config.CollectionSecrets[0] = require.Value(keyring.Deal(other, testCluster.Executor(1), 3))
	})
	require.NoError(t, c.getParticipant(c.configs[0]).dealShare())
	c.expectError(c.configs[2], "maker-s1-executor0 and maker-s1-executor1 sent different collection secrets")
}

func TestAlteredTranscriptIsRefused(t *testing.T) {
	c := startCeremony(t, 1, 2)
	c.expectError(c.old[2], "not the configuration from its new bundle")
	c.expectError(&wire.NodeConfig{Node: uint32(ledger.ClusterID{Company: 1}.Executor(0))}, "executors of shard 1")
	c.expectError(&wire.NodeConfig{Node: c.old[0].Node, Revision: 1}, "at revision 1")
	c.expectError(&wire.NodeConfig{Node: c.old[0].Node, ReleaseShare: c.old[1].ReleaseShare}, "does not have its share")
	c.advance(2, 0, 1, 0, 1, 2)
	complete := c.encoded
	for expected, alter := range map[string]func(){
		"request was altered":                  func() { c.encoded.Request[1] ^= 1 },
		"entries of 3 executors":               func() { c.encoded.Entries = c.encoded.Entries[1:] },
		"key of maker-s1-executor1 has an":     func() { c.encoded.Entries[1].EncryptionKey[0] ^= 1 },
		"dealing of maker-s1-executor1 was al": func() { c.encoded.Entries[1].Dealing[5] ^= 1 },
		// The replaced machine can neither receive a new share nor deal.
		"key of maker-s1-executor2 has an": func() {
			c.encoded.Entries[2].EncryptionKey = nil
			require.Value(c.getParticipant(proto.CloneOf(c.old[2])).publishEncryptionKey())
		},
		"dealing of maker-s1-executor2 was al": func() {
			c.encoded.Entries[1].Dealing = nil
			_ = c.getParticipant(c.old[2]).dealShare() // It detects the dealer too.
		},
	} {
		c.encoded = proto.CloneOf(complete)
		alter()
		c.expectError(c.configs[0], expected)
	}

	// A dealer that deals again voids the confirmations of the earlier dealings.
	c.encoded = proto.CloneOf(complete)
	c.encoded.Entries[1].Dealing = nil
	require.NoError(t, c.getParticipant(c.configs[1]).dealShare())
	c.expectError(c.configs[0], "has confirmed other dealings")
	c.configs[1].Reshare.NextShare = nil
	if c.advance(1); !slices.Equal(c.verify().ListAwaited(), []int{0, 2}) {
		t.Errorf("the transcript awaits %v, expected 0 and 2", c.verify().ListAwaited())
	}
}

func TestStartRequiresEnoughSurvivorsOfOneCluster(t *testing.T) {
	c := startCeremony(t, 1, 2)
	for _, replacements := range [][]*wire.NodeConfig{nil, c.configs[:2], {{Node: uint32(testCluster.Orderer(0))}}} {
		if _, err := Start(rand.Reader, c.directory, nil, 0, 1, nil, false, replacements); err == nil {
			t.Errorf("%d invalid replacements are accepted", len(replacements))
		}
	}
}
