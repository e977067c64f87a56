package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// The collections and companies of a supplyChain.
const (
	sourceName, destinationName, sharedName = "maker+carrier+signer", "hospital+pharmacy+signer", "maker+carrier+hospital+pharmacy+signer"

	makerID, carrierID, hospitalID, pharmacyID, signerID ledger.CompanyID = 1, 2, 3, 4, 5
)

// refundSource is the function with which the source's members refund a message by hand.
const refundSource = `
def refund_keys(args): return [write("held/" + args["lot"])]
def refund(ctx, args):
    if ctx.get_json("held/" + args["lot"]) == {"status": "in_transit"}:
        ctx.put_json("held/" + args["lot"], {"status": "here", "doses": 1})
`

// supplyChain is a simulatedLedger in which examples/contracts/lots.star runs at both ends of a channel with one signer.
type supplyChain struct {
	*simulatedLedger
	companyClients map[ledger.CompanyID]*Client
	// members and lines are indexed by collection name. members omits the removed ones.
	members    map[string][]ledger.CompanyID
	lines      map[string]string
	lotsSource string
}

func runSupplyChain(t *testing.T, format ledger.Format, seed uint64, test func(*supplyChain), otherCollections ...string) {
	topology := sim.NewTopology(1+int(seed%2), 0, 0, 0, append([]string{sharedName, sourceName, destinationName}, otherCollections...)...)
	topology.Format, topology.CheckpointBytes = format, 1<<20
	world := require.Value(sim.NewWorld(seed, topology, sim.Options{UsesRealCrypto: true}))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(simnet.StartTime))
		s := &supplyChain{
			simulatedLedger: &simulatedLedger{t: t, world: world}, companyClients: map[ledger.CompanyID]*Client{},
			members: map[string][]ledger.CompanyID{
				sourceName: {makerID, carrierID, signerID}, destinationName: {hospitalID, pharmacyID, signerID},
				sharedName: {makerID, carrierID, hospitalID, pharmacyID, signerID},
			},
			lotsSource: string(require.Value(os.ReadFile("../examples/contracts/lots.star"))),
		}
		world.Start()
		s.startClock()
		defer s.stopClients()
		s.reopenClients(s.members[sharedName]...)
		lines := require.Value(s.companyClients[signerID].CreateChannel("resale", ChannelEnd{sourceName, "lots"}, ChannelEnd{destinationName, "lots"}))
		s.lines = map[string]string{sourceName: lines[0], destinationName: lines[1]}
		s.installContract(sourceName, s.lotsSource+lines[0])
		s.installContract(destinationName, s.lotsSource+lines[1])
		test(s)
	})
}

// reopenClients replaces the clients of companies, since a ledgerConnection does not notice a restart of its orderer.
func (s *supplyChain) reopenClients(companies ...ledger.CompanyID) {
	for _, company := range companies {
		s.companyClients[company] = s.openCompanyProfile(company, provision.ClientSpec{Name: "application", AdministersContracts: true})
	}
}

func (s *supplyChain) openCompanyProfile(company ledger.CompanyID, spec provision.ClientSpec) *Client {
	member := s.world.Consortium.GetMember(company)
	env := provision.Environment{Random: rand.Reader, Now: time.Now(), Suite: member.Directory.Suite}
	profile := proto.CloneOf(require.Value(member.BuildClientProfile(env, spec, func(_, _ ledger.NodeID) string { return "" })))
	shared := require.Value(newEngine(profile, options{queueLimit: DefaultQueueLimit, keyLease: DefaultKeyLease, dial: s.dialOwnCompany}))
	c := require.Value(newClient(shared, profile))
	c.ownsEngine, s.clients = true, append(s.clients, c)
	return c
}

func (s *supplyChain) dialOwnCompany(_ context.Context, _ *wire.ClientProfile, _ *ledger.Directory, orderer ledger.NodeID) (connection, error) {
	c := &ledgerConnection{ledger: s.simulatedLedger, orderer: orderer, received: make(chan *wire.Message, 1<<12)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.script.OnMessage = func(_ ledger.NodeID, message *wire.Message) {
		if c.ctx.Err() == nil {
			c.received <- proto.CloneOf(message)
		}
	}
	s.runLocked(func() { s.world.Network.AddClient(orderer.Cluster().Company, c.script.Build) })
	return c, nil
}

func (s *supplyChain) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	s.t.Cleanup(cancel)
	return ctx
}

func (s *supplyChain) installContract(collection, source string) {
	s.t.Helper()
	for _, company := range s.members[collection] {
		_, err := s.companyClients[company].ApproveContract(s.newContext(time.Minute), collection, Contract{Name: "lots", Source: []byte(source)})
		require.NoError(s.t, err)
	}
}

// extendDestinationSource installs a version of the destination's contract in which text has a suffix.
func (s *supplyChain) extendDestinationSource(text, suffix string) {
	s.t.Helper()
	if !strings.Contains(s.lotsSource, text) {
		s.t.Fatalf("lots.star lacks %q", text)
	}
	s.installContract(destinationName, strings.Replace(s.lotsSource, text, text+suffix, 1)+s.lines[destinationName])
}

// rejectLots makes the destination reject each lot whose name starts with "bad".
func (s *supplyChain) rejectLots() {
	s.extendDestinationSource("def receive(ctx, message):\n", "    if message[\"data\"][\"lot\"].startswith(\"bad\"): refuse(\"no storage\")\n")
}

func (s *supplyChain) callSource(function, lot string) *Receipt {
	s.t.Helper()
	arguments := map[string]any{"lot": lot, "doses": 1, "channel": "resale"}
	receipt, err := s.companyClients[makerID].Submit(s.newContext(time.Minute), Transaction{Collection: sourceName, Operations: []Operation{Call("lots", function, arguments)}})
	require.NoError(s.t, err)
	return receipt
}

// shipLot returns the receipt of the shipment of a new lot. It delivers nothing.
func (s *supplyChain) shipLot(lot string) *Receipt {
	s.callSource("produce", lot)
	return s.callSource("ship", lot)
}

// deliverLot returns the status of the message of shipment, after an attempt by the signer.
func (s *supplyChain) deliverLot(shipment *Receipt, timeout time.Duration) (MessageStatus, error) {
	messages, err := s.companyClients[signerID].DeliverMessages(s.newContext(timeout), shipment)
	return messages[0].Status, err
}

// runRelay runs the signer's relay for duration, and returns the number of its errors about a message.
func (s *supplyChain) runRelay(duration time.Duration) (errorCount int) {
	s.companyClients[signerID].Relay(s.newContext(duration), func(message Message, err error) {
		if err != nil && message.ID != "" {
			errorCount++
		}
	})
	return errorCount
}

// getLotStatus reads the copy of company. It returns "absent" for an unknown lot.
func (s *supplyChain) getLotStatus(company ledger.CompanyID, collection, lot string) string {
	s.t.Helper()
	receipt, err := s.companyClients[company].Submit(s.newContext(time.Minute), Transaction{Collection: collection, Operations: []Operation{Get("held/" + lot)}})
	require.NoError(s.t, err)
	record := struct{ Status string }{"absent"}
	if value := receipt.Values[0]; value.Exists {
		require.NoError(s.t, json.Unmarshal(value.Data, &record))
	}
	return record.Status
}

// requireLot compares the statuses of lot in the source of sourceReader and in the hospital's destination with expected.
func (s *supplyChain) requireLot(sourceReader ledger.CompanyID, lot, expected string) {
	s.t.Helper()
	if actual := s.getLotStatus(sourceReader, sourceName, lot) + " " + s.getLotStatus(hospitalID, destinationName, lot); actual != expected {
		s.t.Fatalf("lot %s is %q in the source and the destination, expected %q", lot, actual, expected)
	}
}

func (s *supplyChain) closeCollection(collection string, approvers ...ledger.CompanyID) {
	s.changeMembership(collection, &ledger.MembershipChange{Approvers: slices.Clone(approvers), Closes: true})
}

func (s *supplyChain) removeSigner(collection string) {
	s.members[collection] = s.members[collection][:2]
	s.changeMembership(collection, &ledger.MembershipChange{Approvers: s.members[collection]})
}

// changeMembership returns once the approvers' orderers have delivered change.
func (s *supplyChain) changeMembership(collection string, change *ledger.MembershipChange) {
	s.t.Helper()
	s.runLocked(func() { s.world.ChangeMembership(s.world.FindCollection(collection), change) })
	s.waitForNodes(change.Approvers, func(n *sim.Node) bool {
		for _, status := range n.GetStatus().Collections {
			if status.Name == collection && n.ID.Role() == ledger.RoleOrderer {
				return status.IsClosed || !change.Closes && len(status.RemovedMembers) > 0
			}
		}
		return true
	})
}

// waitForNodes returns once the updates of companies are complete, and isDone holds for each of their nodes.
func (s *supplyChain) waitForNodes(companies []ledger.CompanyID, isDone func(*sim.Node) bool) {
	s.t.Helper()
	for deadline, pendingCount := time.Now().Add(sim.ConvergenceTimeout), 1; pendingCount > 0; time.Sleep(100 * time.Millisecond) {
		s.runLocked(func() {
			pendingCount = len(s.world.ListNodes(func(n *sim.Node) bool {
				company := n.ID.Cluster().Company
				return slices.Contains(companies, company) && (!s.world.GetOperator(company).IsIdle() || !n.IsRunning() || !isDone(n))
			}))
		})
		if time.Now().After(deadline) {
			s.t.Fatalf("%d nodes have not completed the update", pendingCount)
		}
	}
	s.reopenClients(companies...)
}

// cutSignerAfter drops what the signer sends to the other members of collection, from the first proposal after its clients'
// submission number submissionCount. Only the signer then sees that block notarized. The signer's own proposals are dropped
// from the start, so that another member leads. The returned function ends all that.
func (s *supplyChain) cutSignerAfter(collection string, submissionCount int) (heal func()) {
	id, isCut := uint64(s.world.FindCollection(collection).ID), false
	isSigner := func(host *simnet.Host) bool { return host.GetID().Cluster().Company == signerID }
	s.runLocked(func() {
		s.world.Network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
			if message.Collection != id {
				return true
			}
			if isSigner(to) && message.GetSubmission() != nil {
				submissionCount--
			}
			isCut = isCut || submissionCount <= 0 && isSigner(to) && message.GetProposal() != nil
			return !isCut && message.GetProposal() == nil || !isSigner(from) || isSigner(to) || s.world.GetNode(to.GetID()) == nil
		}
	})
	return func() { s.runLocked(func() { s.world.Network.OnDeliver = nil }) }
}

// runInTransferFormats runs test in each format that has transfers.
func runInTransferFormats(t *testing.T, test func(*testing.T, ledger.Format)) {
	require.SkipIfShort(t)
	t.Parallel()
	ledgertest.RunFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		t.Parallel()
		test(t, format)
	})
}
