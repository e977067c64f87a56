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

func TestRestrictedUserDoesNotSeeRefusalOfVerdictHandler(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		const handler, secret = "def settle(ctx, verdict):\n", "SECRET-4711"
		s.installContract(sourceName, strings.Replace(s.lotsSource, handler, handler+"    refuse('"+secret+"')\n", 1)+s.lines[sourceName])
		member := s.world.Consortium.GetMember(signerID)
		env := provision.Environment{Random: rand.Reader, Now: time.Now(), Suite: member.Directory.Suite}
		profile := require.Value(member.BuildClientProfile(env, provision.ClientSpec{Name: "portal", ServesUsers: true}, func(_, _ ledger.NodeID) string { return "" }))
		portal, shipment := require.Value(newClient(s.companyClients[signerID].engine, proto.CloneOf(profile))), s.shipLot("1")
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
