package sim

import (
	"crypto/sha256"
	"math/rand/v2"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/wire"
)

// HasCollectionChanges reports whether RunSeed adds dependencies and rotates keys, as it does for half of the seeds with changes.
func HasCollectionChanges(seed uint64) bool {
	return HasChanges(seed) && rand.New(rand.NewPCG(seed, 5)).IntN(2) == 0
}

// drawLateCollections returns about two thirds of the shared collections. They depend only on the topology.
func (t Topology) drawLateCollections() (names []string) {
	random := rand.New(rand.NewChaCha8(sha256.Sum256([]byte(t.String()))))
	for _, collection := range t.Collections {
		if len(collection.Members) > 1 && random.IntN(3) != 0 {
			names = append(names, collection.Name)
		}
	}
	return names
}

// collectionChanges makes the changes that every member of a collection must approve, each at a time of its own.
type collectionChanges struct {
	world *World
	// secrets holds, for each operator, the keys that it has received and not approved.
	secrets       map[*Operator][]*wire.CollectionSecret
	rotationCount int
}

// startCollectionChanges returns a function that stops the changes, and starts the updates that complete them.
func (w *World) startCollectionChanges() (stop func()) {
	if !w.hasCollectionChanges {
		return func() {}
	}
	c := &collectionChanges{world: w, secrets: map[*Operator][]*wire.CollectionSecret{}}
	isStopped, maxInterval := false, w.drawDuration(100*time.Millisecond, time.Second)
	var runStep func()
	runStep = func() {
		if isStopped {
			return
		}
		if o := drawElement(w.Random, w.operators); o.IsIdle() {
			c.startRotation(o)
			c.approveAndUpdate(o)
		}
		w.Network.Schedule(w.drawDuration(maxInterval/16, maxInterval), runStep)
	}
	w.Network.Schedule(w.drawDuration(maxInterval/16, maxInterval), runStep)
	return func() {
		isStopped = true
		for _, o := range w.operators {
			o.completeUpdates()
			c.approveAndUpdate(o)
			o.completeUpdates()
		}
	}
}

// startRotation sometimes sends a new key to a collection's members. One that has approved all earlier keys chooses the next epoch.
func (c *collectionChanges) startRotation(o *Operator) {
	const maxRotationCount = 6
	w := c.world
	if len(c.secrets[o]) > 0 || c.rotationCount == maxRotationCount || w.Random.IntN(2) == 0 {
		return
	}
	collection := drawElement(w.Random, o.Member.Directory.Collections)
	secret, err := provision.GenerateKeySecret(o.Environment, collection)
	if err != nil {
		w.ReportViolation("generate a key: %w", err)
		return
	}
	w.Tracef("%s: company %d starts key epoch %d", collection.Name, o.Member.GetID(), secret.KeyEpoch)
	c.rotationCount++
	for _, seat := range collection.Committee {
		member := w.GetOperator(seat.Company)
		c.secrets[member] = append(c.secrets[member], secret)
	}
}

func (c *collectionChanges) approveAndUpdate(o *Operator) {
	dependencies := o.Member.ListDependencyChanges()
	if len(dependencies)+len(c.secrets[o]) == 0 {
		return
	}
	c.world.Tracef("company %d approves %d dependencies and %d keys", o.Member.GetID(), len(dependencies), len(c.secrets[o]))
	o.ApproveChanges(dependencies...)
	for _, secret := range c.secrets[o] {
		o.setMember(o.Member.ApproveKeys(o.Environment, secret))
	}
	delete(c.secrets, o)
	o.UpdateNodes(func(*Node) bool { return true })
}

// countCollectionChanges counts the changes that the logs have.
func (w *World) countCollectionChanges() {
	for _, c := range w.monitor.chains {
		for _, header := range c.headers {
			if header.Change == nil {
				continue
			}
			w.Counters["change/dependency added"] += int(min(header.Change.AddedDependency, 1))
			w.Counters["change/key rotated"] += int(min(header.Change.KeyEpoch, 1))
			if header.Change.IsFormatChange() {
				w.Counters["change/format raised"]++
			}
		}
	}
}
