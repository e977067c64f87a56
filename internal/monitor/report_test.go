package monitor

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/require"
)

var (
	cluster = ledger.ClusterID{Company: 1}
	now     = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

func buildObservation(id ledger.NodeID, firstHeight, lastHeight uint64, waitingFor string) observation {
	buildStatus := func(height uint64) *host.Status {
		collection := node.CollectionStatus{Name: "maker", Height: height, Position: 10 * height, WaitingFor: waitingFor}
		if id.Role() == ledger.RoleOrderer {
			collection.Term, collection.Leader = 2, "maker-s0-orderer1"
		}
		return &host.Status{
			Status: node.Status{Ready: true, Collections: []node.CollectionStatus{collection}}, CertificateExpiry: now.AddDate(1, 0, 0),
			Version: "v0.4.0", NewestFormat: ledger.Format4,
		}
	}
	return observation{Source: Source{Node: id, Company: "maker"}, first: buildStatus(firstHeight), last: buildStatus(lastHeight), elapsed: time.Second}
}

func TestOneLyingNodeDoesNotChangeTheSummary(t *testing.T) {
	faultyOrderer := buildObservation(cluster.Orderer(0), 0, 1<<40, "")
	faultyOrderer.last.Collections[0].Term, faultyOrderer.last.Collections[0].Leader = 99, "maker-s0-orderer0"
	for range 10 {
		faultyOrderer.first.Collections, faultyOrderer.last.Collections = append(faultyOrderer.first.Collections, faultyOrderer.first.Collections[0]), append(faultyOrderer.last.Collections, faultyOrderer.last.Collections[0])
	}
	report := buildReport([]observation{
		faultyOrderer, buildObservation(cluster.Orderer(1), 5, 9, "a quorum"), buildObservation(cluster.Orderer(2), 5, 9, ""),
		buildObservation(cluster.Orderer(3), 5, 9, ""), buildObservation(cluster.Executor(0), 5, 6, ""),
	}, now)
	expected := []Collection{{"maker", "maker", 9, 90, 40, "maker-s0-orderer1", 2, 3, "maker-s0-executor0", 0, nil, 0, false, nil, nil}}
	if !reflect.DeepEqual(report.Collections, expected) || len(report.Problems) > 0 {
		t.Errorf("report is %+v, expected the collections %+v and no problem", report, expected)
	}
}

func TestReportNamesEachProblemAndEscapesIt(t *testing.T) {
	stalled := []observation{buildObservation(cluster.Orderer(0), 7, 7, "a quorum"), buildObservation(cluster.Orderer(1), 7, 7, "a quorum")}
	stalled[0].last.Misbehavior = []host.Misbehavior{{Peer: "maker-s0-orderer3", Count: 1, Cause: "\x1b[2Jinvalid vote"}}
	stalled[1].last.Ready, stalled[1].last.CertificateExpiry = false, now.AddDate(0, 0, 89)
	stalled[1].last.Network.DownPeers = []string{"maker-s0-orderer2"}
	unreachable := observation{Source: Source{Node: cluster.Orderer(2), Company: "maker"}, err: errors.New("connection refused")}
	var text strings.Builder
	require.NoError(t, buildReport(append(stalled, unreachable), now).WriteText(&text))
	const expected = `1 of 3 nodes are ready.
Version v0.4.0 (up to format 4): every node that answered

COMPANY  COLLECTION  POSITION  TX/S  LEADER                      LAG  FORMAT
maker    maker       70        0     maker-s0-orderer1 (term 2)  -    -

unreachable  maker-s0-orderer2: connection refused
misbehaving  maker-s0-orderer3: "\x1b[2Jinvalid vote" (reported by maker-s0-orderer0)
stalled      maker: at block 7, waiting for a quorum (reported by maker-s0-orderer0, maker-s0-orderer1)
link down    maker-s0-orderer2 (reported by maker-s0-orderer1)
not ready    maker-s0-orderer1
expiring     maker-s0-orderer1: its certificate is valid until 2030-03-31
`
	if text.String() != expected {
		t.Errorf("printed\n%s\nexpected\n%s", &text, expected)
	}
}

func TestReportNamesClockSkewOfOrderersAndBlocks(t *testing.T) {
	var observations []observation
	for _, id := range []ledger.NodeID{cluster.Orderer(0), cluster.Orderer(1), cluster.Executor(0)} {
		observations = append(observations, buildObservation(id, 7, 8, ""))
	}
	observations[0].clockOffset, observations[1].clockOffset, observations[2].clockOffset = -20*time.Second, time.Second, time.Hour
	observations[1].last.Collections[0].ClockSkewSeconds = 3598
	expected := []Problem{
		{KindClockSkew, "maker", "its block time is about 1h0m0s ahead of the reporter's clock", []string{"maker-s0-orderer1"}},
		{KindClockSkew, "maker-s0-orderer0", "its clock is 20s behind this machine's", nil},
	}
	if problems := buildReport(observations, now).Problems; !reflect.DeepEqual(problems, expected) {
		t.Errorf("problems are %+v, expected %+v", problems, expected)
	}
}

func TestReportShowsVersionsAndMissingApprovalsDespiteOneLyingNode(t *testing.T) {
	var observations []observation
	addNode := func(id ledger.NodeID, format ledger.Format, missingApprovals ...string) {
		o := buildObservation(id, 7, 7, "")
		o.last.Version, o.last.NewestFormat = "v0.5.0", ledger.Format5
		o.last.Collections[0].Format, o.last.Collections[0].MissingFormatApprovals = format, missingApprovals
		observations = append(observations, o)
	}
	addNode(cluster.Orderer(0), ledger.Format3, "carrier", "carrier", "carrier")
	addNode(cluster.Orderer(1), ledger.Format2, "supplier")
	addNode(cluster.Orderer(2), ledger.Format2, "supplier")
	addNode(cluster.Executor(0), ledger.Format2)
	var text strings.Builder
	require.NoError(t, buildReport(append(observations, buildObservation(cluster.Orderer(3), 7, 7, "")), now).WriteText(&text))
	const expected = `5 of 5 nodes are ready.
Version v0.4.0 (up to format 4): maker-s0-orderer3
Version v0.5.0 (up to format 5): maker-s0-orderer0, maker-s0-orderer1, maker-s0-orderer2, maker-s0-executor0

COMPANY  COLLECTION  POSITION  TX/S  LEADER                      LAG  FORMAT
maker    maker       70        0     maker-s0-orderer1 (term 2)  -    2 (upgrade awaits supplier)
`
	if text.String() != expected {
		t.Errorf("printed\n%s\nexpected\n%s", &text, expected)
	}
}
