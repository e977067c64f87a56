package client

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// openCurrentClient returns a client whose profile has the company's latest approvals and collections.
func (s *supplyChain) openCurrentClient(company ledger.CompanyID) *Client {
	member := s.world.GetOperator(company).Member
	env := provision.Environment{Random: rand.Reader, Now: time.Now(), Suite: member.Directory.Suite}
	spec := provision.ClientSpec{Name: "application", AdministersContracts: true}
	profile := proto.CloneOf(require.Value(member.BuildClientProfile(env, spec, func(_, _ ledger.NodeID) string { return "" })))
	shared := require.Value(newEngine(profile, options{queueLimit: DefaultQueueLimit, keyLease: DefaultKeyLease, dial: s.dialOwnCompany}))
	c := require.Value(newClient(shared, profile))
	c.ownsEngine, s.clients = true, append(s.clients, c)
	return c
}

// addMember closes all clients, and returns once company has joined collection.
func (s *supplyChain) addMember(collection string, company ledger.CompanyID) {
	s.stopClients()
	require.NoError(s.t, require.Value(s.world.ApproveAddition(s.world.FindCollection(collection), company))())
	require.NoError(s.t, s.world.RunFor(10*time.Second))
	time.Sleep(time.Until(s.world.Network.Now()))
	s.startClock()
}

func TestChannelOmitsARemovedMember(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.Format3, 0, func(s *supplyChain) {
		s.removeSigner(sourceName)
		keys := require.Value(protojson.Marshal(s.companyClients[carrierID].engine.getCatalog().profile.Directory))
		lines, err := s.openCurrentClient(makerID).CreateChannel("returns", ChannelEnd{sourceName, "lots"}, ChannelEnd{sharedName, "lots"}, keys)
		if err != nil || !strings.Contains(lines[0], `"carrier"`) || strings.Contains(lines[0], `"signer"`) {
			s.t.Errorf("the channel has the line %q and the error %v, expected the signers maker and carrier", lines[0], err)
		}
	})
}

// The added member's executors lack the first source, so they cannot tell whether the upgrade has moved a call's keys.
func TestMembersAgreeOnCallsOfAContractThatWasUpgradedBeforeAJoin(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 1, func(s *supplyChain) {
		s.installContract(sourceName, s.lotsSource+s.lines[sourceName]+"def mark_keys(args): return [write(\"mark\")]\ndef mark(ctx, args): ctx.put_json(\"mark\", ctx.position)\n")
		s.addMember(sourceName, hospitalID)
		call := Transaction{Collection: sourceName, Operations: []Operation{Call("lots", "mark", nil)}}
		position := require.Value(s.openCurrentClient(makerID).Submit(s.newContext(time.Minute), call)).ID.Position
		read := Transaction{Collection: sourceName, Operations: []Operation{Get("mark")}}
		if mark := require.Value(s.openCurrentClient(hospitalID).Submit(s.newContext(time.Minute), read)).Values[0]; string(mark.Data) != fmt.Sprint(position) {
			s.t.Errorf("the added member has the record %q, expected the call's position %d", mark.Data, position)
		}
	})
}

func TestAddedMemberCallsAContractThatWasUpgradedBeforeItJoined(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.Format3, 0, func(s *supplyChain) {
		s.installContract(sourceName, s.lotsSource+s.lines[sourceName]+"\ndef count_keys(args): return [read(\"count\")]\ndef count(ctx, args): return 5\n")
		s.addMember(sourceName, hospitalID)
		call := Transaction{Collection: sourceName, IdempotencyKey: "count-1", Operations: []Operation{Call("lots", "count", nil)}}
		receipt, err := s.openCurrentClient(hospitalID).Submit(s.newContext(time.Minute), call)
		if err != nil || string(receipt.Values[0].Data) != "5" {
			s.t.Errorf("the call has the receipt %+v and the error %v, expected the result 5", receipt, err)
		}
	})
}

func TestAddedMemberFindsAMessageDespiteSourcesThatItLacks(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		for _, source := range []string{"# first\n", "# second\n"} {
			for _, company := range s.members[sourceName] {
				require.Value(s.companyClients[company].ApproveContract(s.newContext(time.Minute), sourceName, Contract{Name: "audit", Source: []byte(source)}))
			}
		}
		shipment := s.shipLot("lot")
		s.requireDelivery(shipment, MessageAccepted, nil)
		s.addMember(sourceName, hospitalID)
		s.members[sourceName] = append(s.members[sourceName], hospitalID)
		for _, company := range s.members[sourceName] {
			s.companyClients[company] = s.openCurrentClient(company)
		}
		s.installContract(sourceName, s.lotsSource)
		if messages, err := s.openCurrentClient(hospitalID).DeliverMessages(s.newContext(time.Minute), shipment); err != nil || messages[0].Status != MessageSent {
			s.t.Errorf("the message is %s with the error %v, expected sent", messages[0].Status, err)
		}
	})
}

func TestReadOfTooManyDependenciesIsNotSent(t *testing.T) {
	runLedger(t, ledger.Format3, func(t *testing.T, l *simulatedLedger) {
		c := l.openClient()
		target, wide := c.engine.getCatalog().collections["a"], Transaction{Collection: "a"}
		for id := ledger.CollectionID(1); target.CheckReadCount(len(wide.Operations)) == nil; id++ {
			dependency := &collectionState{Collection: &ledger.Collection{ID: id, Name: fmt.Sprint("deal", id)}}
			target.view.Store(&collectionView{target.getDirectory(), append(target.listSupersets(), dependency)})
			wide.Operations = append(wide.Operations, GetFrom(dependency.Name, "status"))
		}
		if notSent, _ := errors.AsType[*NotSentError](l.submitPayment(c, wide).Err); notSent == nil || !strings.Contains(notSent.Error(), "exceed the limit of 128") {
			t.Errorf("the error is %v, expected that the read is not sent because of the limit", notSent)
		}
	})
}
