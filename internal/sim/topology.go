package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
)

// topologyCount bounds the topologies that seeds draw from, so that each is provisioned once per process.
const topologyCount = 1024

// Topology describes a consortium.
type Topology struct {
	provision.Spec
	// LateCollections are no dependencies until a change adds them.
	LateCollections []string
	// Format is the one in which the collections start. Zero means ledger.CurrentFormat. See Operator.ApproveFormat.
	Format ledger.Format
}

// NewTopology returns a consortium with the given shard count, fault bounds and
// collections. A collection's name joins its members with "+", as in "a+b".
// Companies are numbered from 1 in order of first appearance.
func NewTopology(shardCount, f, g, h int, collections ...string) Topology {
	spec := provision.Spec{ShardCount: shardCount, OrdererFaults: f, ExecutorFaults: g, FilterFaults: h, CheckpointBytes: 8 << 10}
	for _, name := range collections {
		members := strings.Split(name, "+")
		spec.Collections = append(spec.Collections, provision.Collection{Name: name, Members: members})
		for _, member := range members {
			if !slices.Contains(spec.Companies, member) {
				spec.Companies = append(spec.Companies, member)
			}
		}
	}
	return Topology{Spec: spec}
}

// String identifies the topology.
// String seeds the topology's keys, so a change to its result changes every simulation.
func (t Topology) String() string {
	var collections []string
	for _, collection := range t.Collections {
		collections = append(collections, fmt.Sprintf("{%s %v}", collection.Name, collection.Members))
	}
	var options string
	if len(t.LateCollections) > 0 {
		options = fmt.Sprintf(" late_collections=%v", t.LateCollections)
	}
	if t.Format != 0 {
		options += fmt.Sprintf(" format=%d", t.Format)
	}
	return fmt.Sprintf("shards=%d f=%d g=%d h=%d checkpoint_bytes=%d companies=%v collections=%v%s",
		t.ShardCount, t.OrdererFaults, t.ExecutorFaults, t.FilterFaults, t.CheckpointBytes, t.Companies, collections, options)
}

func (t Topology) countNodes() int {
	p := t.GetParameters(nil)
	return len(t.Companies) * t.ShardCount * (p.OrdererCount() + p.RowCount()*p.RowCount() + p.ExecutorCount())
}

// drawWeighted returns an index with probability proportional to its weight.
func drawWeighted(random *rand.Rand, weights ...int) int {
	total := 0
	for _, weight := range weights {
		total += weight
	}
	point := random.IntN(total)
	return slices.IndexFunc(weights, func(weight int) bool {
		point -= weight
		return point < 0
	})
}

// DrawTopology returns the topology of a seed. Most are small.
func DrawTopology(seed uint64) Topology {
	random := rand.New(rand.NewPCG(seed%topologyCount, 1))
	companyCount := 1 + drawWeighted(random, 30, 34, 20, 12, 4)
	maxNodeCount := []int{50, 80, 160}[drawWeighted(random, 80, 17, 3)]
	for {
		drawBound := func() int { return drawWeighted(random, 3, 6, 1) }
		shardCount, f := 1+drawWeighted(random, 4, 5, 2, 1), drawWeighted(random, 1, 12, 2)
		t := NewTopology(shardCount, f, drawBound(), drawBound(), drawCollections(random, companyCount)...)
		t.CheckpointBytes = []uint64{1, 2, 4, 8, 16, 32, 1024}[drawWeighted(random, 2, 3, 3, 2, 1, 1, 1)] << 10
		if t.countNodes() <= maxNodeCount {
			return t
		}
	}
}

// drawCollections returns the collection of all companies and up to three smaller ones.
func drawCollections(random *rand.Rand, companyCount int) []string {
	companies := []string{"a", "b", "c", "d", "e"}[:companyCount]
	names := []string{strings.Join(companies, "+")}
	members := companies
	for range 1 + random.IntN(3) {
		// Subsets of the previous collection form chains of dependencies.
		if len(members) == 1 || random.IntN(4) == 0 {
			members = companies
		}
		members = slices.Clone(members)
		for range 1 + random.IntN(2) {
			if len(members) > 1 {
				index := random.IntN(len(members))
				members = slices.Delete(members, index, index+1)
			}
		}
		if name := strings.Join(members, "+"); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}
