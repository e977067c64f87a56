package executor

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	linkCheckPeriod = 5 * time.Second
	// linkCheckLifetime is how long a request shows that its sender runs.
	linkCheckLifetime = 3 * linkCheckPeriod
)

// linkChecker tells a broken link between two running executors from a stopped executor. An operator sees the latter, and stops no
// other. With the former, both would be ready, and could not exchange decryption shares once their last common peer has stopped.
// Both ask their other peers, which answer who else has asked.
type linkChecker struct {
	env       node.Env
	directory *ledger.Directory
	peers     []ledger.NodeID
	timer     node.Timer
	// requestTimes and runningMasks have each peer's last request and answer on its current connection.
	requestTimes map[ledger.NodeID]time.Time
	runningMasks map[ledger.NodeID]uint32
}

func newLinkChecker(env node.Env, directory *ledger.Directory, self ledger.NodeID) *linkChecker {
	c := &linkChecker{
		env: env, directory: directory, requestTimes: map[ledger.NodeID]time.Time{}, runningMasks: map[ledger.NodeID]uint32{},
		peers: slices.DeleteFunc(slices.Clone(directory.ListExecutors(self.Cluster())), func(peer ledger.NodeID) bool { return peer == self }),
	}
	c.timer = node.NewPeriodicTimer(env, c.sendRequests)
	return c
}

func (c *linkChecker) handleLinkChange(peer ledger.NodeID) {
	if !slices.Contains(c.peers, peer) {
		return
	}
	delete(c.requestTimes, peer)
	delete(c.runningMasks, peer)
	if slices.ContainsFunc(c.peers, c.env.IsLinkDown) {
		node.StartTimer(c.timer, linkCheckPeriod)
	} else {
		c.timer.Stop()
		clear(c.runningMasks)
	}
}

func (c *linkChecker) sendRequests() {
	for _, peer := range c.peers {
		c.sendCheck(&wire.LinkCheck{}, peer)
	}
	c.timer.Reset(linkCheckPeriod)
}

func (c *linkChecker) sendCheck(check *wire.LinkCheck, peer ledger.NodeID) {
	if len(c.directory.Collections) > 0 && !c.env.IsLinkDown(peer) {
		body := &wire.ExecutorMessage{Body: &wire.ExecutorMessage_LinkCheck{LinkCheck: check}}
		c.env.Send(&wire.Message{Collection: uint64(c.directory.Collections[0].ID), Body: &wire.Message_Executor{Executor: body}}, peer)
	}
}

func (c *linkChecker) handleCheck(from ledger.NodeID, check *wire.LinkCheck) {
	switch {
	case !slices.Contains(c.peers, from):
	case check.Answer:
		c.runningMasks[from] = check.RunningMask
	default:
		now, answer := c.env.Now(), &wire.LinkCheck{Answer: true}
		c.requestTimes[from] = now
		for _, peer := range c.peers {
			if requestedAt, found := c.requestTimes[peer]; found && timing.GetRemaining(linkCheckLifetime, requestedAt, now) > 0 {
				answer.RunningMask |= 1 << peer.Index()
			}
		}
		c.sendCheck(answer, from)
	}
}

// describeBrokenLink returns "" unless the executor lacks a running peer, and needs each of its remaining links.
func (c *linkChecker) describeBrokenLink() string {
	connected := slices.DeleteFunc(slices.Clone(c.peers), c.env.IsLinkDown)
	for _, peer := range c.peers {
		isRunning := slices.ContainsFunc(connected, func(witness ledger.NodeID) bool { return c.runningMasks[witness]&(1<<peer.Index()) != 0 })
		if isRunning && c.env.IsLinkDown(peer) && len(connected) <= c.directory.ExecutorFaults {
			return fmt.Sprintf("it needs a connection to %s, which is running", c.directory.FormatNodeName(peer))
		}
	}
	return ""
}
