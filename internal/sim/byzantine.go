package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// RunVariants makes the node Byzantine, with variants that are active in turn for
// rotationPeriod each. Their acts are counted under GetActCounterName.
func (n *Node) RunVariants(rotationPeriod time.Duration, variants ...byzantine.Variant) bool {
	w, transactionCount := n.world, 0
	if !slices.ContainsFunc(w.Nodes, (*Node).IsByzantine) {
		w.SendObservers = append(w.SendObservers, w.checkSecret)
	}
	return n.MakeByzantine(byzantine.NewFactory(byzantine.Options{
		Variants: variants, RotationPeriod: rotationPeriod, GetCommittee: w.GetCommittee, NewHonest: w.newMachine,
		OnAct: func(name string) { w.Counters[GetActCounterName(n.ID.Role(), name)]++ },
		IsIdle: func() bool {
			previousCount := transactionCount
			transactionCount = len(w.transactions)
			return w.pendingCount == 0 && transactionCount == previousCount
		},
	}))
}

// GetActCounterName returns the name of the counter of a Byzantine variant's acts.
func GetActCounterName(role ledger.Role, variantName string) string {
	return "byzantine/" + role.String() + " " + variantName
}

// checkSecret requires that no honest filter passes on what faulty nodes try to leak.
func (w *World) checkSecret(from, to ledger.NodeID, message *wire.Message) {
	if from.Role() == ledger.RoleFilter && w.Parameters.GetDepth(to) < w.Parameters.GetDepth(from) && w.isHonest(from) &&
		bytes.Contains(wire.Encode(message), []byte(byzantine.Secret)) {
		w.ReportViolation("%s sent the secret outward in %T", from, message.Body)
	}
}

// HasByzantineNodes reports whether RunSeed makes nodes Byzantine, as it does for half of the seeds.
func HasByzantineNodes(seed uint64) bool { return rand.New(rand.NewPCG(seed, 3)).IntN(2) == 0 }

// drawByzantineNodes gives random variants to random nodes: in half of the calls
// as many as the bounds allow, in every cluster. It prefers the first leaders.
func (w *World) drawByzantineNodes() {
	var candidates []*Node
	for _, c := range w.monitor.chains {
		if w.Random.IntN(4) != 0 {
			candidates = append(candidates, w.GetNode(c.committee.GetLeader(1+w.Random.Uint64N(2))))
		}
	}
	for _, index := range w.Random.Perm(len(w.Nodes)) {
		candidates = append(candidates, w.Nodes[index])
	}
	if w.Random.IntN(2) == 0 {
		candidates = candidates[:1+w.Random.IntN(len(candidates)/4+1)]
	} else {
		w.Counters["run/Byzantine nodes at every bound"]++
	}
	for _, n := range candidates {
		if n.isByzantine || !n.CanBecomeFaulty() {
			continue
		}
		variants := make([]byzantine.Variant, 1+w.Random.IntN(3))
		for index := range variants {
			variants[index] = drawElement(w.Random, byzantine.ListVariants(n.ID.Role()))
			w.Tracef("%s: Byzantine variant %s", n.ID, variants[index].Name)
		}
		n.RunVariants(w.drawDuration(time.Second, 16*time.Second), variants...)
	}
}

// NewFaultyClient returns a faulty client of company with a valid credential, and
// a function that sends its messages. The world must have started.
func (w *World) NewFaultyClient(company ledger.CompanyID, floodCount int) (*byzantine.Client, func(byzantine.Addressed), error) {
	member := w.Consortium.GetMember(company)
	env := provision.Environment{Random: rand.NewChaCha8([32]byte{}), Now: simnet.StartTime, Suite: member.Directory.Suite}
	profile, err := member.BuildClientProfile(env, provision.ClientSpec{Name: "faulty"}, getUnusedAddress)
	if err != nil {
		return nil, nil, err
	}
	client, err := byzantine.NewClient(byzantine.ClientOptions{
		Directory: member.Directory, Company: company, SigningSeed: profile.SigningSeed, Credentials: profile.Credentials,
		GuardedKey: workload.NewBalanceKey(0).AppendTo(nil), FloodCount: floodCount, Seed: w.Random.Uint64(),
		GetMinBlockTime: w.getMinBlockTime,
	})
	var script simnet.Script
	w.Network.AddClient(company, script.Build)
	return client, func(a byzantine.Addressed) {
		script.Env.Send(a.Message, a.Cluster.Orderer(w.Random.IntN(w.Parameters.OrdererCount())))
	}, err
}

// getMinBlockTime returns the timestamp of collection's last block, or before the first one the earliest time of any clock.
func (w *World) getMinBlockTime(collection *ledger.Collection) time.Time {
	if c := w.monitor.findChain(collection.ID); c != nil && c.getTip().Height > 0 {
		return time.Unix(0, c.getTip().TimestampNs)
	}
	return simnet.StartTime.Add(-maxClockError)
}

// startFaultyClient runs a client that acts in random ways until the returned
// function is called. It does nothing in a world without Byzantine nodes.
func (w *World) startFaultyClient() (stop func()) {
	const floodCount = 24
	if !slices.ContainsFunc(w.Nodes, (*Node).IsByzantine) {
		return func() {}
	}
	company, isStopped := drawElement(w.Random, w.Clients).Company, false
	client, send, err := w.NewFaultyClient(company, floodCount)
	if err != nil {
		w.ReportViolation("create a faulty client: %w", err)
		return func() {}
	}
	w.SendObservers = append(w.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		if from.Role() == ledger.RoleClient && from.Cluster().Company == company && w.isHonest(from) {
			client.Observe(to.Cluster(), message)
		}
	})
	var act func()
	act = func() {
		if isStopped {
			return
		}
		variant := drawElement(w.Random, byzantine.ClientVariants)
		w.Counters[GetActCounterName(ledger.RoleClient, variant.Name)]++
		for _, addressed := range client.BuildMessages(variant, drawElement(w.Random, w.GetDirectory(company).Collections), w.Network.Now()) {
			send(addressed)
		}
		w.Network.Schedule(w.drawDuration(100*time.Millisecond, 3*time.Second), act)
	}
	w.Network.Schedule(0, act)
	return func() { isStopped = true }
}
