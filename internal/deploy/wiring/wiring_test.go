package wiring

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

var (
	testParameters = ledger.Parameters{ShardCount: 2, OrdererFaults: 1, ExecutorFaults: 1, FilterFaults: 1}
	testCompanies  = NumberCompanies([]string{"a", "b"})
)

// buildSmallPlan plans the orderer, filter and executor of company a.
func buildSmallPlan(content string) (*Plan, error) {
	inventory, err := ParseInventory("i.yaml", []byte(content))
	if err != nil {
		return nil, err
	}
	return BuildPlan(ledger.Parameters{ShardCount: 1}, testCompanies[:1], inventory)
}

func TestOnlyAdjacentTiersShareSegments(t *testing.T) {
	plan, err := BuildDefaultPlan(testParameters, testCompanies)
	require.NoError(t, err)
	for _, machine := range plan.Machines {
		isAttached := func(address string) bool {
			return slices.ContainsFunc(machine.Interfaces, func(own Interface) bool { return own.Subnet.Contains(netip.MustParseAddrPort(address).Addr()) })
		}
		nodeConfig := &wire.NodeConfig{Node: uint32(machine.Node), Directory: &wire.Directory{Companies: []*wire.Company{{Id: 1}, {Id: 2}}}}
		require.NoError(t, plan.ConfigureNode(nodeConfig))
		for _, peer := range nodeConfig.Peers {
			if !isAttached(peer.Address) {
				t.Errorf("%s has no segment for its peer at %s", machine.NodeName, peer.Address)
			}
		}
		forbidden := map[string]bool{}
		for _, endpoint := range nodeConfig.Wiring.ForbiddenEndpoints {
			forbidden[endpoint.Address] = true
		}
		for _, other := range plan.Machines {
			isSameTier := other.Node.Cluster() == machine.Node.Cluster() && testParameters.GetDepth(other.Node) == testParameters.GetDepth(machine.Node)
			for _, attachment := range other.Interfaces {
				address := other.formatEndpoint(attachment)
				if isAttached(address) == forbidden[address] || isAttached(address) && !isSameTier && !testParameters.IsPathAllowed(machine.Node, other.Node) {
					t.Errorf("%s and %s at %s: attached %t, forbidden %t", machine.NodeName, other.NodeName, address, isAttached(address), forbidden[address])
				}
			}
		}
	}
}

func TestDefaultsFillAroundTheInventory(t *testing.T) {
	plan, err := buildSmallPlan("\uFEFFport: 9000\r\nsegments: {a-s0-link0: {switch: s1, subnet: 192.168.0.0/29}}\r\n" +
		"nodes: {a-s0-row0-filter0: {machine: f, outer: {interface: eno1, address: 192.168.0.1}}}\r\nmachines: [o, e]")
	require.NoError(t, err)
	table, err := plan.Render("table")
	require.NoError(t, err)
	for _, expected := range []string{
		"a-s0-orderer0 o eth0 10.0.1.1:9000 consortium", "a-s0-orderer0 o eth1 192.168.0.2:9000 s1",
		"a-s0-row0-filter0 f eno1 192.168.0.1:9000 s1", "a-s0-executor0 e eth1 10.1.0.1:9000 a-execution",
	} {
		if !strings.Contains(strings.Join(strings.Fields(string(table)), " "), expected) {
			t.Errorf("no row %q in\n%s", expected, table)
		}
	}
	if graph, _ := plan.Render("dot"); strings.Count(string(graph), " -- ") != 6 {
		t.Errorf("expected 6 cables in\n%s", graph)
	}
}

func TestVirtualPlanListsPaths(t *testing.T) {
	plan, err := buildSmallPlan("network: virtual\nmachines: [192.168.0.1, 192.168.0.2, 192.168.0.3]")
	require.NoError(t, err)
	content, err := plan.Render("json")
	require.NoError(t, err)
	expected := `{"node":"a-s0-executor0","allows_clients":false,"allowed":["a-s0-row0-filter0"],"forbidden_non_adjacent":["a-s0-orderer0"],"forbidden_other":[]}`
	if !strings.Contains(strings.Join(strings.Fields(string(content)), ""), expected) {
		t.Errorf("no paths %s in\n%s", expected, content)
	}
}

func TestMistakesHaveLineAndCause(t *testing.T) {
	for content, expected := range map[string]string{
		"nodes:\n a-s0-orderer0: m\n a-s0-executor0: M":                      `line 3: machine "M" has both`,
		"segments:\n a-s0-link0: {switch: s}\n a-s0-link1: {switch: s}":      `line 3: switch "s" has both`,
		"segments:\n a-s0-link0: {subnet: 10.0.3.0/24}":                      "line 2: subnet 10.0.3.0/24 of segment a-s0-link0 overlaps",
		"segments:\n a-s0-link0: {subnet: 10.9.3.1/24}":                      "line 2: subnet is",
		"segments:\n a-s0-link0: {subnet: 10.9.3.0/31}":                      "has no default address",
		"segments:\n a-s0-link0: {subnet: 'fd00::/64'}":                      "line 2: segment a-s0-link0 has the IPv6 subnet",
		"segments:\n a-s0-link2: {switch: s}":                                "line 2: unknown segment",
		"nodes:\n b-s0-orderer0: m":                                          "line 2: unknown node",
		"nodes:\n a-s0-orderer0: m\n a-s0-orderer0: n":                       "line 3: node \"a-s0-orderer0\" is already set",
		"nodes:\n a-s0-orderer0: {inner: {address: 10.1.1.255}}":             "line 2: address 10.1.1.255 of a-s0-orderer0 is not a host address",
		"nodes:\n a-s0-orderer0: {inner: {interface: eth0}}":                 "line 2: interface \"eth0\" of a-s0-orderer0 is on two segments",
		"nodes:\n a-s0-orderer0: {inner: {interface: ../x}}":                 "line 2: interface name",
		"nodes:\n a-s0-orderer0: 10.0.1.1":                                   `line 2: a-s0-orderer0 has a single address`,
		"machines:\n - m":                                                    "line 2: machines has 1 items, expected 3",
		"port: 65536":                                                        "line 1: port is",
		"network: cloud":                                                     "line 1: network is",
		"network: virtual":                                                   "a-s0-orderer0 needs an address",
		"network: virtual\nmachines:\n - 0.0.0.0":                            "line 3: address is",
		"network: virtual\nmachines:\n - 10.0.0.1\n - 10.0.0.1\n - 10.0.0.3": "line 4: address 10.0.0.1 has both",
	} {
		if _, err := buildSmallPlan(content); err == nil || !strings.HasPrefix(err.Error(), "i.yaml: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error %v, expected %q", content, err, expected)
		}
	}
}

func TestPartnerAddressMustFitTheConsortiumSegment(t *testing.T) {
	plan, err := buildSmallPlan("port: 1")
	require.NoError(t, err)
	orderer := uint32(ledger.ClusterID{Company: 2}.Orderer(0))
	for address, expected := range map[string]string{"10.1.0.1:1": "outside the consortium subnet", "10.0.1.1:2": "same address", "host:1": "unicast IP address"} {
		if err := plan.AddPartner(testCompanies[1], []*wire.Endpoint{{Node: orderer, Address: address}}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", address, err, expected)
		}
	}
	require.NoError(t, plan.AddPartner(testCompanies[1], []*wire.Endpoint{{Node: orderer, Address: "10.0.2.1:1"}}))
}
