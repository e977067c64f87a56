// Package fetchtest provides simulated orderers that consist of a fetch.Fetcher.
package fetchtest

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// Node is a host with a Fetcher.
type Node struct {
	simnet.Script
	Host    *simnet.Host
	Fetcher *fetch.Fetcher
	// Response answers every query. While it is nil, the node ignores them.
	Response *wire.Message
	// Queries holds those that the node has received.
	Queries []*wire.Message
}

// AddNode starts the orderer id in network.
func AddNode(network *simnet.Network, parameters ledger.Parameters, id ledger.NodeID) *Node {
	n := &Node{}
	n.Host = network.AddHost(id, n.Build)
	clusterPeers := slices.DeleteFunc(parameters.ListOrderers(id.Cluster()), func(peer ledger.NodeID) bool { return peer == id })
	n.Fetcher = fetch.New(n.Env, fetch.Config{Self: id, ClusterPeers: clusterPeers, FaultBound: parameters.OrdererFaults})
	n.OnLinkUp, n.OnLinkDown, n.OnMessage = n.Fetcher.HandleLinkChange, n.Fetcher.HandleLinkChange, n.handleMessage
	return n
}

func (n *Node) handleMessage(from ledger.NodeID, message *wire.Message) {
	if n.Fetcher.HandleMessage(from, message) {
		return
	}
	if n.Queries = append(n.Queries, message); n.Response != nil {
		n.Fetcher.ServeQuery(from, message, fetch.PriorityLive, func(respond fetch.Responder) { respond(proto.CloneOf(n.Response), 0) })
	}
}
