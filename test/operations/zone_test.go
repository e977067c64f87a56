package operations

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// Both companies use the same four zones. With -max-delay 1s, the test also bounds the pause.
func TestOperationsZoneLoss(t *testing.T) {
	c := startConsortium(t, twoCompanies)
	zoneByNode := c.planZones()
	listZoneOfLeader := func(collection string) []local.Node {
		zone := zoneByNode[c.FindLeaders()[collection].Name]
		return c.SelectNodes(func(node local.Node) bool { return zoneByNode[node.Name] == zone })
	}

	// A zone without power or network closes no connection.
	silent := listZoneOfLeader("maker")
	c.PauseNodes(silent...)
	c.load.WaitForReceipts()
	c.ResumeNodes(silent...)
	c.WaitUntilReady(c.Nodes...)
	c.load.WaitForReceipts()

	destroyed := listZoneOfLeader("maker+supplier")
	c.KillNodes(destroyed...)
	c.load.WaitForReceipts()
	for _, node := range destroyed {
		if node.ID.Role() != ledger.RoleFilter {
			harness.EraseDisk(t, node.GetDataDirectory())
		}
	}
	c.StartNodes(destroyed...)
	c.finishAndCheck(destroyed...)
}

// planZones returns the zone that "cordon net plan" gives each node.
func (c *consortium) planZones() map[string]string {
	inventory := []byte("zones:\n")
	for zone := range 4 {
		inventory = fmt.Appendf(inventory, "  zone%d:\n", zone)
		for index := zone; index < len(c.Nodes); index += 4 {
			inventory = fmt.Appendf(inventory, "    - host%d\n", index)
		}
	}
	specPath := c.writeFile("consortium.yaml", "companies: [maker, supplier]\nshards: 1\n")
	var plan wiring.Plan
	output := c.runCommand("net plan --format json --config %s --inventory %s", specPath, c.writeFile("inventory.yaml", string(inventory)))
	require.NoError(c.t, json.Unmarshal([]byte(output), &plan))
	if len(plan.Zones) != 4 || slices.ContainsFunc(plan.Zones, func(zone wiring.Zone) bool { return len(zone.Outages) > 0 }) {
		c.t.Fatalf("the plan has the zones %+v, expected four without outages", plan.Zones)
	}
	zoneByNode := map[string]string{}
	for _, machine := range plan.Machines {
		zoneByNode[machine.NodeName] = machine.Zone
	}
	return zoneByNode
}
