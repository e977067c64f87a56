package wiring

import (
	"fmt"
	"net/netip"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ConsortiumSegment names the segment of all orderers and clients.
const ConsortiumSegment = "consortium"

// DefaultPort is the TCP port of a node unless the inventory sets one.
const DefaultPort = 7400

// The indexes of Machine.Interfaces in a physical network.
const (
	outerSide = iota
	innerSide
)

// Company names a company of a plan.
type Company struct {
	ID   ledger.CompanyID
	Name string
}

// NumberCompanies gives names[i] the ID i+1, as a consortium file does.
func NumberCompanies(names []string) []Company {
	companies := make([]Company, len(names))
	for index, name := range names {
		companies[index] = Company{ID: ledger.CompanyID(index + 1), Name: name}
	}
	return companies
}

// Plan is the wiring of the machines of one or more companies.
type Plan struct {
	// IsVirtual means one address per machine, and no segments.
	IsVirtual bool `json:"is_virtual_network"`
	// Segments starts with the consortium segment.
	Segments []Segment `json:"segments,omitempty"`
	// Machines is in the order of the companies, and then of Parameters.ListCompanyNodes.
	Machines []*Machine `json:"machines"`
	// PartnerOrderers have only their consortium interface.
	PartnerOrderers []*Machine `json:"partner_orderers,omitempty"`
	// Zones is empty unless the inventory has them.
	Zones []Zone `json:"zones,omitempty"`

	parameters    ledger.Parameters
	machineByNode map[ledger.NodeID]*Machine
}

// Segment is one switch and one subnet, with no route to any other.
type Segment struct {
	Name   string       `json:"name"`
	Switch string       `json:"switch"`
	Subnet netip.Prefix `json:"subnet"`
}

// Machine runs one node, which listens on Port at every interface.
type Machine struct {
	Name     string        `json:"name,omitempty"`
	Node     ledger.NodeID `json:"node_id"`
	NodeName string        `json:"node"`
	Zone     string        `json:"zone,omitempty"`
	Port     uint16        `json:"port"`
	// OperatorPort is zero if the node serves no operator host.
	OperatorPort uint16 `json:"operator_port,omitempty"`
	// Interfaces holds the outer and then the inner interface.
	Interfaces []Interface `json:"interfaces"`
}

// Interface attaches a machine to a segment. In a virtual network only Address is set.
type Interface struct {
	Name    string       `json:"name,omitempty"`
	Address netip.Addr   `json:"address"`
	Segment string       `json:"segment,omitempty"`
	Switch  string       `json:"switch,omitempty"`
	Subnet  netip.Prefix `json:"subnet,omitzero"`
}

func (m *Machine) formatEndpoint(attachment Interface) string {
	return netip.AddrPortFrom(attachment.Address, m.Port).String()
}

// GetOperatorAddress returns the address of the node's operator listener, or "". It is on the
// consortium segment for an orderer, and for other nodes on the segment that faces inward.
func (m *Machine) GetOperatorAddress() string {
	if m.OperatorPort == 0 {
		return ""
	}
	attachment := m.Interfaces[len(m.Interfaces)-1]
	if m.Node.Role() == ledger.RoleOrderer {
		attachment = m.Interfaces[outerSide]
	}
	return netip.AddrPortFrom(attachment.Address, m.OperatorPort).String()
}

// FindMachine returns the machine of node, or nil.
func (p *Plan) FindMachine(node ledger.NodeID) *Machine { return p.machineByNode[node] }

// GetAddress returns the IP address and port at which from, a node or client that
// may exchange messages with to, dials to. It is empty if the plan lacks to.
func (p *Plan) GetAddress(from, to ledger.NodeID) string {
	machine, side := p.machineByNode[to], outerSide
	if machine == nil {
		return ""
	}
	if !p.IsVirtual && (p.parameters.GetDepth(from) > p.parameters.GetDepth(to) || from.Role() == ledger.RoleExecutor && to.Role() == ledger.RoleExecutor) {
		side = innerSide
	}
	return machine.formatEndpoint(machine.Interfaces[side])
}

// ListPublishedOrderers returns all that other companies learn of company's
// wiring: the consortium addresses of its orderers.
func (p *Plan) ListPublishedOrderers(company ledger.CompanyID) []*wire.Endpoint {
	var endpoints []*wire.Endpoint
	for _, node := range p.listOrderers(company) {
		endpoints = append(endpoints, &wire.Endpoint{Node: uint32(node), Address: p.GetAddress(node, node)})
	}
	return endpoints
}

func (p *Plan) listOrderers(company ledger.CompanyID) []ledger.NodeID {
	return slices.DeleteFunc(p.parameters.ListCompanyNodes(company), func(node ledger.NodeID) bool { return node.Role() != ledger.RoleOrderer })
}

// AddPartner adds another company's ListPublishedOrderers. It refuses an address
// that is already in the plan or, in a physical network, outside the consortium subnet.
func (p *Plan) AddPartner(partner Company, orderers []*wire.Endpoint) error {
	nodes := p.listOrderers(partner.ID)
	if !slices.EqualFunc(nodes, orderers, func(node ledger.NodeID, endpoint *wire.Endpoint) bool { return uint32(node) == endpoint.GetNode() }) {
		return fmt.Errorf("%q publishes %d addresses, expected one for each of its %d orderers, in order", partner.Name, len(orderers), len(nodes))
	}
	ownerByAddress := map[netip.Addr]string{}
	for _, machine := range slices.Concat(p.Machines, p.PartnerOrderers) {
		ownerByAddress[machine.Interfaces[outerSide].Address] = machine.NodeName
	}
	var machines []*Machine
	for index, node := range nodes {
		name := node.FormatName(partner.Name)
		endpoint, err := netip.ParseAddrPort(orderers[index].Address)
		if err != nil || !isHostAddress(endpoint.Addr()) || endpoint.Port() == 0 {
			return fmt.Errorf("the address of %s is %.80q, expected a unicast IP address and a port", name, orderers[index].Address)
		}
		attachment := Interface{Address: endpoint.Addr()}
		if !p.IsVirtual {
			attachment.Segment, attachment.Subnet = ConsortiumSegment, p.Segments[0].Subnet
			if !attachment.Subnet.Contains(attachment.Address) {
				return fmt.Errorf("address %s of %s is outside the consortium subnet %s", attachment.Address, name, attachment.Subnet)
			}
		}
		// The nodes of a development deployment share one loopback address.
		if owner, isTaken := ownerByAddress[attachment.Address]; isTaken && !attachment.Address.IsLoopback() {
			return fmt.Errorf("%s and %s have the same address %s", owner, name, attachment.Address)
		}
		ownerByAddress[attachment.Address] = name
		machines = append(machines, &Machine{Node: node, NodeName: name, Port: endpoint.Port(), Interfaces: []Interface{attachment}})
	}
	for _, machine := range machines {
		p.PartnerOrderers, p.machineByNode[machine.Node] = append(p.PartnerOrderers, machine), machine
	}
	return nil
}
