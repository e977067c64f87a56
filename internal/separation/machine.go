package separation

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// machine is a validated wire.MachineWiring.
type machine struct {
	isVirtual bool
	// isStarting is set for the checks that can keep a node from starting.
	isStarting bool
	interfaces []plannedInterface
	allowed    []target
	// nonAdjacent and otherForbidden divide the forbidden endpoints.
	nonAdjacent, otherForbidden []target
}

// plannedInterface has only an address in a virtual network.
type plannedInterface struct {
	name, segment string
	address       netip.Addr
	subnet        netip.Prefix
}

// target is a listening address of another node, or one of this machine with port 0.
type target struct {
	name    string
	address netip.AddrPort
	// isNeighbor means that the node shares a segment with this machine, though perhaps not at address.
	isNeighbor   bool
	isOwnCluster bool
	// isOfPartner means that another company has chosen the address.
	isOfPartner bool
}

func (t target) String() string {
	return t.name + " at " + strings.TrimSuffix(t.address.String(), ":0")
}

func parseMachine(config *wire.NodeConfig, directory *ledger.Directory) (*machine, error) {
	wiring, self := config.GetWiring(), ledger.NodeID(config.GetNode())
	if len(wiring.GetInterfaces()) == 0 {
		return nil, errors.New("the node configuration has no wiring; provision it from an inventory, or rehearse with \"cordon dev up --isolate\"")
	}
	m := &machine{isVirtual: wiring.IsVirtualNetwork}
	var allErrors error
	for _, encoded := range wiring.Interfaces {
		address, err := netip.ParseAddr(encoded.GetAddress())
		planned := plannedInterface{name: encoded.GetName(), segment: encoded.GetSegment(), address: address}
		if err == nil && !m.isVirtual {
			planned.subnet, err = netip.ParsePrefix(encoded.GetSubnet())
		}
		m.interfaces, allErrors = append(m.interfaces, planned), errors.Join(allErrors, err)
	}
	parseTarget := func(encodedNode uint32, encodedAddress string) target {
		node := ledger.NodeID(encodedNode)
		address, err := netip.ParseAddrPort(encodedAddress)
		if err != nil {
			allErrors = fmt.Errorf("address %.80q of %s: %w", encodedAddress, directory.FormatNodeName(node), err)
		}
		return target{
			name: directory.FormatNodeName(node), address: address,
			isNeighbor: directory.IsPathAllowed(self, node), isOwnCluster: node.Cluster() == self.Cluster(),
			isOfPartner: node.Cluster().Company != self.Cluster().Company,
		}
	}
	for _, peer := range wiring.AllowedPeers {
		m.allowed = append(m.allowed, parseTarget(peer.GetNode(), peer.GetAddress()))
	}
	for _, endpoint := range wiring.ForbiddenEndpoints {
		if parsed := parseTarget(endpoint.GetNode(), endpoint.GetAddress()); endpoint.GetIsNonAdjacentTier() {
			m.nonAdjacent = append(m.nonAdjacent, parsed)
		} else {
			m.otherForbidden = append(m.otherForbidden, parsed)
		}
	}
	if allErrors != nil {
		return nil, fmt.Errorf("invalid wiring in the node configuration: %w", allErrors)
	}
	return m, nil
}

// checkOwnAddresses keeps probes from being sent into a network that the plan does not describe.
func (m *machine) checkOwnAddresses() error {
	for _, planned := range m.interfaces {
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(planned.address, 0)))
		if err != nil {
			return fmt.Errorf("this machine lacks the planned address %s; assign it, or use this machine's own configuration (%w)", planned.address, err)
		}
		_ = conn.Close()
	}
	return nil
}

// checkAddresses requires the addresses that the node uses to be those of its wiring.
func (m *machine) checkAddresses(config *wire.NodeConfig) error {
	const remedy = "change the inventory and provision the node again"
	for _, encoded := range config.ListenAddresses {
		address, err := netip.ParseAddrPort(encoded)
		if err != nil || !slices.ContainsFunc(m.interfaces, func(planned plannedInterface) bool { return planned.address == address.Addr() }) {
			return fmt.Errorf("listen address %.80q is not on a planned interface; %s", encoded, remedy)
		}
	}
	for _, peer := range config.Peers {
		if !slices.ContainsFunc(config.Wiring.AllowedPeers, func(allowed *wire.Endpoint) bool { return proto.Equal(allowed, peer) }) {
			return fmt.Errorf("peer address %.80q is not among the wiring's allowed_peers; %s", peer.GetAddress(), remedy)
		}
	}
	return nil
}
