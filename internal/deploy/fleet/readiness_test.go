package fleet

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/transport"
)

func buildSample(isReady bool, collections ...node.CollectionStatus) nodeSample {
	return nodeSample{status: &host.Status{Status: node.Status{Ready: isReady, Collections: collections}}}
}

func TestOnlyCollectionBlockedInWholeClusterExcusesUnreadyNode(t *testing.T) {
	buildWait := func(name string, height uint64) node.CollectionStatus {
		return node.CollectionStatus{Name: name, Height: height, WaitingFor: "a peer"}
	}
	working, unstarted := node.CollectionStatus{Name: "old", Height: 9}, buildWait("new", 0)
	ready, cutOff, stalled := buildSample(true, working), buildSample(false, working, unstarted), buildSample(false, working, unstarted)
	cutOff.status.Network.LinkShortages, stalled.status.UnreadyCause = make([]transport.LinkShortage, 1), "its disk is stalled"
	// While a partner is down, an idle orderer stays ready, and one that has reloaded waits for a quorum.
	idleVoter := node.CollectionStatus{Name: "old", Height: 9, Leader: "a-s0-orderer0", LacksPartners: true}
	voter, follower, closing := idleVoter, buildWait("old", 9), buildWait("old", 9)
	voter.WaitingFor, follower.LacksPartners, closing.IsClosing = "a quorum", true, true
	ahead := buildSample(true, node.CollectionStatus{Name: "old", Height: 10, LacksPartners: true})
	for name, test := range map[string]struct {
		checked, peer nodeSample
		isExcused     bool
	}{
		"ready":                                    {ready, nodeSample{err: errors.New("refused")}, true},
		"unreachable":                              {nodeSample{err: errors.New("refused")}, ready, false},
		"unready without a cause":                  {buildSample(false, working), ready, false},
		"only node with a new collection":          {buildSample(false, working, unstarted), ready, true},
		"new collection waits everywhere":          {buildSample(false, working, unstarted), buildSample(false, working, unstarted), true},
		"new collection runs at a peer":            {buildSample(false, working, unstarted), buildSample(false, working, buildWait("new", 3)), false},
		"waits at the height of a ready peer":      {buildSample(false, buildWait("old", 9)), buildSample(true, buildWait("old", 9)), false},
		"new collection, and behind in another":    {buildSample(false, buildWait("old", 4), unstarted), ready, false},
		"new collection, and advancing in another": {buildSample(false, buildWait("old", 10), unstarted), ready, true},
		"all voters lack the partners":             {buildSample(false, voter), buildSample(true, idleVoter), true},
		"only this voter lacks the partners":       {buildSample(false, voter), ready, false},
		"lacks the partners, and is behind":        {buildSample(false, voter), ahead, false},
		"follower whose voters lack the partners":  {buildSample(false, follower), ready, true},
		"closure waits for the peers' updates":     {buildSample(false, closing), ready, true},
		"closing, and is behind":                   {buildSample(false, closing), ahead, false},
		"new collection, and lacks links":          {cutOff, ready, false},
		"new collection, and a stalled disk":       {stalled, ready, false},
	} {
		if err := (clusterSample{test.checked, test.peer}).checkReady(0, clusterSample{ready, ready}); (err == nil) != test.isExcused {
			t.Errorf("%s: error %v, expected success = %t", name, err, test.isExcused)
		}
	}
}

func TestNodeTextHasNoControlCharacters(t *testing.T) {
	if actual, expected := sanitizeText("a\x1b[2J\rb\nc"), "a [2J b; c"; actual != expected {
		t.Errorf("the text is %q, expected %q", actual, expected)
	}
}
