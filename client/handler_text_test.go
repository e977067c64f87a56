package client

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// openPortal returns a client of the signer that serves users.
func (s *supplyChain) openPortal() *Client {
	member := s.world.Consortium.GetMember(signerID)
	env := provision.Environment{Random: rand.Reader, Now: time.Now(), Suite: member.Directory.Suite}
	profile := require.Value(member.BuildClientProfile(env, provision.ClientSpec{Name: "portal", ServesUsers: true}, func(_, _ ledger.NodeID) string { return "" }))
	return require.Value(newClient(s.companyClients[signerID].engine, proto.CloneOf(profile)))
}

func TestRestrictedUserDoesNotSeeRefusalOfVerdictHandler(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		const handler, secret = "def settle(ctx, verdict):\n", "SECRET-4711"
		s.installContract(sourceName, strings.Replace(s.lotsSource, handler, handler+"    refuse('"+secret+"')\n", 1)+s.lines[sourceName])
		portal, shipment := s.openPortal(), s.shipLot("1")
		// The handler may also read dependencies.
		for grant, isShown := range map[string]bool{"*:": true, "*:order/": false, sourceName + ":": false} {
			user := require.Value(portal.WithUser(User{Name: "user", Write: []string{grant}}))
			_, err := user.DeliverMessages(s.newContext(time.Minute), shipment)
			if err == nil || !strings.Contains(err.Error(), string(ReasonContractRefused)) || strings.Contains(err.Error(), secret) != isShown {
				s.t.Errorf("the user with %q has the error %v, expected a refusal that shows the handler's text: %t", grant, err, isShown)
			}
		}
	})
}

// A message's record is permanent, so no purge could erase what it quotes.
func TestMessageRecordKeepsOnlyLiteralRejection(t *testing.T) {
	runInTransferFormats(t, func(t *testing.T, format ledger.Format) {
		runSupplyChain(t, format, 0, func(s *supplyChain) {
			s.extendDestinationSource("def receive(ctx, message):\n", `    refuse("no storage" if message["data"]["lot"] == "literal" else "lot " + message["data"]["lot"])`+"\n")
			for lot, expected := range map[string]string{"literal": "no storage", "4711": "lot 4711"} {
				shipment := s.shipLot(lot)
				getReason := func() string {
					return require.Value(s.companyClients[signerID].DeliverMessages(s.newContext(time.Minute), shipment))[0].Reason
				}
				first, stored := getReason(), getReason()
				if isStored := lot == "literal" || format == ledger.Format3; first != expected || (stored == expected) != isStored {
					s.t.Errorf("the delivery has the reason %q and the record %q, expected %q and that it is stored: %t", first, stored, expected, isStored)
				}
			}
		})
	})
}

func TestRestrictedUserDoesNotSeeRejectionThatMayQuoteDependency(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.Format3, 0, func(s *supplyChain) {
		s.rejectLots()
		portal, shipment := s.openPortal(), s.shipLot("bad")
		for expected, grants := range map[string][]string{"no storage": {"*:"}, "": {sourceName + ":", destinationName + ":"}} {
			user := require.Value(portal.WithUser(User{Name: "user", Write: grants}))
			if message := require.Value(user.DeliverMessages(s.newContext(time.Minute), shipment))[0]; message.Status != MessageRejected || message.Reason != expected {
				s.t.Errorf("the user with %q has %+v, expected a rejection with the reason %q", grants, message, expected)
			}
		}
	})
}
