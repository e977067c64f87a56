package main

import (
	"math"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// The costs are fitted to the samples of 352 virtual machines; see journal/full-size-model.md.
const (
	syncDuration = 1100 * time.Microsecond
	// The length of a stall has a Pareto distribution, whose mean is about meanStall.
	minStall, meanStall, maxStall = 1500 * time.Microsecond, 4 * time.Millisecond, 60 * time.Millisecond
	stallExponent                 = 1.5
)

var linkConditions = simnet.Conditions{MinDelay: 600 * time.Microsecond, MaxDelay: 1400 * time.Microsecond}

func newCPU(coreCount int, costFactor float64) simnet.CPU {
	unit := time.Duration(costFactor * float64(time.Microsecond))
	return simnet.CPU{
		CoreCount: coreCount, EventCost: 10 * unit, SendCost: 10 * unit, KiBCost: 6 * unit,
		WriteCost: 35 * unit, ReadCost: 20 * unit, KernelCost: 100 * unit, WorkFactor: costFactor,
	}
}

// machine is the hardware of one node.
type machine struct {
	*sim.Node
	// stalledShare is the share of the time that other tenants take.
	stalledShare float64
	// stallFactor multiplies the length of each stall.
	stallFactor float64
}

// startStalls pauses the machine at random for the rest of the run.
func (m *machine) startStalls(w *sim.World) {
	interval := w.Random.ExpFloat64() * m.stallFactor * float64(meanStall) * (1 - m.stalledShare) / m.stalledShare
	stall := m.stallFactor * min(float64(minStall)*math.Exp(w.Random.ExpFloat64()/stallExponent), float64(maxStall))
	w.Network.Schedule(time.Duration(interval), m.Host.Pause)
	w.Network.Schedule(time.Duration(interval+stall), func() {
		m.Host.Resume()
		m.startStalls(w)
	})
}

// slowStore makes each sync take syncDuration.
type slowStore struct {
	kv.Store
	network *simnet.Network
}

func (s slowStore) Sync() error {
	s.network.BlockJob(syncDuration)
	return s.Store.Sync()
}

func slowDownSyncs(w *sim.World, n *sim.Node) {
	newMachine := n.Factory
	n.Factory = func(env node.Env, config *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (node.Machine, error) {
		if store != nil {
			store = slowStore{store, w.Network}
		}
		return newMachine(env, config, directory, store)
	}
}

// chargingSuite charges the running host what the real cryptography would take.
type chargingSuite struct {
	crypto.Suite
	// network is nil during the provisioning.
	network *simnet.Network
}

func (s *chargingSuite) chargeMicroseconds(count int) {
	if s.network != nil {
		s.network.ChargeCPU(time.Duration(count) * time.Microsecond)
	}
}

type chargingSigner struct {
	crypto.Signer
	suite        *chargingSuite
	microseconds int
}

func (s chargingSigner) Sign(message []byte) []byte {
	s.suite.chargeMicroseconds(s.microseconds)
	return s.Signer.Sign(message)
}

func (s *chargingSuite) NewSigner(seed []byte) (crypto.Signer, error) {
	signer, err := s.Suite.NewSigner(seed)
	return chargingSigner{signer, s, 20}, err
}

func (s *chargingSuite) NewShareSigner(share []byte) (crypto.Signer, error) {
	signer, err := s.Suite.NewShareSigner(share)
	return chargingSigner{signer, s, 450}, err
}

type chargingVerifier struct {
	crypto.Verifier
	suite *chargingSuite
}

func (v chargingVerifier) Verify(message, signature []byte) bool {
	v.suite.chargeMicroseconds(50)
	return v.Verifier.Verify(message, signature)
}

func (s *chargingSuite) NewVerifier(publicKey []byte) (crypto.Verifier, error) {
	verifier, err := s.Suite.NewVerifier(publicKey)
	if err != nil {
		return nil, err
	}
	return chargingVerifier{verifier, s}, nil
}

// VerifyBatch costs half as much as single verifications.
func (s *chargingSuite) VerifyBatch(items []crypto.SignedMessage) []bool {
	s.chargeMicroseconds(25 - 25*len(items))
	return s.Suite.VerifyBatch(items)
}

type chargingThresholdVerifier struct {
	crypto.ThresholdVerifier
	suite *chargingSuite
}

const pairingMicroseconds, combinationMicroseconds = 900, 200

func (v chargingThresholdVerifier) Verify(message, signature []byte) bool {
	v.suite.chargeMicroseconds(pairingMicroseconds)
	return v.ThresholdVerifier.Verify(message, signature)
}

func (v chargingThresholdVerifier) VerifyBatch(messages, signatures [][]byte) []bool {
	v.suite.chargeMicroseconds(pairingMicroseconds + combinationMicroseconds*(len(messages)-1))
	return v.ThresholdVerifier.VerifyBatch(messages, signatures)
}

func (v chargingThresholdVerifier) VerifyShare(message []byte, share crypto.Share) bool {
	v.suite.chargeMicroseconds(pairingMicroseconds)
	return v.ThresholdVerifier.VerifyShare(message, share)
}

func (v chargingThresholdVerifier) Combine(shares []crypto.Share) ([]byte, error) {
	v.suite.chargeMicroseconds(combinationMicroseconds)
	return v.ThresholdVerifier.Combine(shares)
}

func (v chargingThresholdVerifier) CombineUnanimous(signatures [][]byte) []byte {
	v.suite.chargeMicroseconds(combinationMicroseconds)
	return v.ThresholdVerifier.CombineUnanimous(signatures)
}

func (s *chargingSuite) NewThresholdVerifier(groupKey []byte, shareKeys [][]byte) (crypto.ThresholdVerifier, error) {
	verifier, err := s.Suite.NewThresholdVerifier(groupKey, shareKeys)
	return chargingThresholdVerifier{verifier, s}, err
}
