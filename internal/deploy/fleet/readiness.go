package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
)

const statusTimeout = 3 * time.Second

// nodeSample is one answer of a node. Exactly one of its fields is set.
type nodeSample struct {
	status *host.Status
	err    error
}

// clusterSample has an element for each node of a cluster on this operator host.
type clusterSample []nodeSample

func fetchStatus(ctx context.Context, t *target) (*host.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return host.RequestStatus(ctx, t.Client, t.BaseURL)
}

func sampleCluster(ctx context.Context, cluster []*target) clusterSample {
	sample := make(clusterSample, len(cluster))
	var group sync.WaitGroup
	for index, t := range cluster {
		group.Go(func() { sample[index].status, sample[index].err = fetchStatus(ctx, t) })
	}
	group.Wait()
	return sample
}

// checkReady returns nil if the node at index can take over from a peer that reloads. previous is the sample before, or nil.
//
// A node is not ready while any collection waits, and a new one waits for the updates of other nodes, tiers and companies.
// Such a node passes if a collection is blocked in the whole cluster, and it keeps up in all others.
func (s clusterSample) checkReady(index int, previous clusterSample) error {
	status := s[index].status
	switch {
	case status == nil:
		return fmt.Errorf("is unreachable: %w", s[index].err)
	case status.Ready:
		return nil
	case len(status.Network.LinkShortages) > 0:
		return fmt.Errorf("is not ready without %s", status.Network.LinkShortages[0])
	case status.UnreadyCause != "":
		return errors.New("is not ready: " + status.UnreadyCause)
	}
	hasBlockedCollection := slices.ContainsFunc(status.Collections, s.isBlockedEverywhere)
	for _, collection := range status.Collections {
		if collection.WaitingFor != "" && (!hasBlockedCollection || !s.isBlockedEverywhere(collection) && !previous.isBelow(collection)) {
			return fmt.Errorf("is not ready, and waits for %s in collection %s", collection.WaitingFor, collection.Name)
		}
	}
	if !hasBlockedCollection {
		return errors.New("is not ready")
	}
	return nil
}

// isBlockedEverywhere reports whether collection waits at one node, and no other node that has it could continue it.
func (s clusterSample) isBlockedEverywhere(collection node.CollectionStatus) bool {
	// A closure needs the peers' updates, and a follower repeats what f+1 voters have reported.
	isKnownBlocked := collection.IsClosing || collection.LacksPartners && collection.Leader == ""
	return collection.WaitingFor != "" && !s.hasStatus(collection.Name, func(isReady bool, other node.CollectionStatus) bool {
		// An idle orderer that has not reloaded stays ready without its partners.
		if isKnownBlocked || collection.LacksPartners && other.LacksPartners {
			return other.Height > collection.Height
		}
		return isReady || other.WaitingFor == "" || other.Height != collection.Height
	})
}

// isBelow reports whether s is a sample in which no node had reached the height of collection.
func (s clusterSample) isBelow(collection node.CollectionStatus) bool {
	return s != nil && !s.hasStatus(collection.Name, func(_ bool, other node.CollectionStatus) bool { return other.Height >= collection.Height })
}

// hasStatus reports whether any node's status of the named collection satisfies isMatch.
func (s clusterSample) hasStatus(name string, isMatch func(isReady bool, collection node.CollectionStatus) bool) bool {
	return slices.ContainsFunc(s, func(sample nodeSample) bool {
		return sample.status != nil && slices.ContainsFunc(sample.status.Collections, func(collection node.CollectionStatus) bool {
			return collection.Name == name && isMatch(sample.status.Ready, collection)
		})
	})
}
