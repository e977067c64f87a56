package wiring

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/ledger"
)

// builder is the state of one BuildPlan call.
type builder struct {
	*Inventory
	plan *Plan
	// entries is parallel to plan.Machines.
	entries []nodeEntry
	// ownerByAddress holds the node name of each assigned address.
	ownerByAddress map[netip.Addr]string
}

// BuildDefaultPlan returns the physical plan in which everything has its default.
func BuildDefaultPlan(parameters ledger.Parameters, companies []Company) (*Plan, error) {
	return BuildPlan(parameters, companies, &Inventory{})
}

// BuildPlan returns the plan of the nodes of companies. Its errors name the line of inventory.
func BuildPlan(parameters ledger.Parameters, companies []Company, inventory *Inventory) (*Plan, error) {
	plan := &Plan{IsVirtual: inventory.isVirtual, parameters: parameters, machineByNode: map[ledger.NodeID]*Machine{}}
	for _, company := range companies {
		for _, node := range parameters.ListCompanyNodes(company.ID) {
			machine := &Machine{Node: node, NodeName: node.FormatName(company.Name)}
			plan.Machines, plan.machineByNode[node] = append(plan.Machines, machine), machine
		}
	}
	b := &builder{Inventory: inventory, plan: plan, ownerByAddress: map[netip.Addr]string{}}
	tiers := plan.listTiers(companies)
	err := b.assignMachines(tiers)
	if err == nil {
		err = b.describeZones(tiers)
	}
	if err == nil && plan.IsVirtual {
		err = b.attachToVirtualNetwork()
	} else if err == nil {
		err = b.attachToSegments(companies)
	}
	if err != nil {
		return nil, err
	}
	return plan, nil
}

func (b *builder) assignMachines(tiers []tier) error {
	b.entries = make([]nodeEntry, len(b.plan.Machines))
	for _, entry := range b.nodes {
		index := slices.IndexFunc(b.plan.Machines, func(machine *Machine) bool { return machine.NodeName == entry.node })
		if index < 0 {
			return b.newError(entry.line, "unknown node %.80q; the nodes run from %s to %s",
				entry.node, b.plan.Machines[0].NodeName, b.plan.Machines[len(b.plan.Machines)-1].NodeName)
		}
		b.entries[index] = entry
	}
	field, listed := "machines", b.machines
	if len(b.zones) > 0 {
		if field, listed = "zones", slices.Concat(b.zones...); len(b.machines) > 0 {
			return b.newError(b.machines[0].line, "an inventory has either machines or zones")
		}
	}
	if expectedCount := len(b.entries) - len(b.nodes); len(listed) > 0 && len(listed) != expectedCount {
		return b.newError(listed[0].line, "%s has %d items, expected %d: one for each node without an entry in nodes", field, len(listed), expectedCount)
	}
	if len(b.zones) > 0 {
		b.spreadMachines(tiers)
	}
	remaining, indexByName := b.machines, map[string]int{}
	for index, machine := range b.plan.Machines {
		if b.entries[index].line == 0 && len(remaining) > 0 {
			b.entries[index], remaining = remaining[0], remaining[1:]
		}
		entry := b.entries[index]
		machine.Name, machine.Port = cmp.Or(entry.machine, machine.NodeName), uint16(cmp.Or(entry.port, b.port, DefaultPort))
		if machine.OperatorPort = uint16(b.operatorPort); machine.OperatorPort == machine.Port {
			return b.newError(entry.line, "operator_port %d is also the port of %s", machine.Port, machine.NodeName)
		}
		// Host names ignore letter case.
		if otherIndex, isTaken := indexByName[strings.ToLower(machine.Name)]; isTaken {
			return b.newError(max(entry.line, b.entries[otherIndex].line), "machine %q has both %s and %s; each node needs its own machine",
				machine.Name, b.plan.Machines[otherIndex].NodeName, machine.NodeName)
		}
		indexByName[strings.ToLower(machine.Name)] = index
	}
	return nil
}

func (b *builder) attachToVirtualNetwork() error {
	if len(b.segments) > 0 {
		return b.newError(b.segments[0].line, "a virtual network has no segments")
	}
	for index, machine := range b.plan.Machines {
		entry := b.entries[index]
		if !entry.address.IsValid() || entry.interfaces != [2]interfaceEntry{} {
			return b.newError(entry.line, "%s needs an address, and no outer or inner interface, in a virtual network", machine.NodeName)
		}
		if err := b.reserveAddress(index, entry.address); err != nil {
			return err
		}
		machine.Interfaces = []Interface{{Address: entry.address}}
	}
	return nil
}

func (b *builder) reserveAddress(machineIndex int, address netip.Addr) error {
	name := b.plan.Machines[machineIndex].NodeName
	if owner, isTaken := b.ownerByAddress[address]; isTaken {
		return b.newError(b.entries[machineIndex].line, "address %s has both %s and %s; each node needs its own machine and addresses", address, owner, name)
	}
	b.ownerByAddress[address] = name
	return nil
}

func (b *builder) attachToSegments(companies []Company) error {
	segmentIndexes := b.addDefaultSegments(companies)
	if err := b.overrideSegments(); err != nil {
		return err
	}
	for index, machine := range b.plan.Machines {
		if err := b.attachMachine(index, segmentIndexes[machine.Node]); err != nil {
			return err
		}
	}
	// Defaults come second, so that they skip every address of the inventory.
	for index, machine := range b.plan.Machines {
		for side := range machine.Interfaces {
			if err := b.assignDefaultAddress(index, &machine.Interfaces[side]); err != nil {
				return err
			}
		}
	}
	return nil
}

// addDefaultSegments returns each node's outer and inner segment, as indexes of plan.Segments.
func (b *builder) addDefaultSegments(companies []Company) map[ledger.NodeID][2]int {
	addSegment := func(name, subnet string) int {
		// A number above 255 leaves the subnet unset, for the inventory to supply.
		prefix, _ := netip.ParsePrefix(subnet)
		b.plan.Segments = append(b.plan.Segments, Segment{Name: name, Switch: name, Subnet: prefix})
		return len(b.plan.Segments) - 1
	}
	parameters, indexes := b.plan.parameters, map[ledger.NodeID][2]int{}
	consortium, linkCount := addSegment(ConsortiumSegment, "10.0.0.0/16"), parameters.RowCount()+1
	for _, company := range companies {
		execution := addSegment(company.Name+"-execution", fmt.Sprintf("10.%d.0.0/24", company.ID))
		for shard := range parameters.ShardCount {
			chain := []int{consortium}
			for link := range linkCount {
				chain = append(chain, addSegment(fmt.Sprintf("%s-s%d-link%d", company.Name, shard, link),
					fmt.Sprintf("10.%d.%d.0/24", company.ID, 1+shard*linkCount+link)))
			}
			chain = append(chain, execution)
			for depth := range linkCount + 1 {
				for _, node := range parameters.ListTier(ledger.ClusterID{Company: company.ID, Shard: shard}, depth) {
					indexes[node] = [2]int(chain[depth:])
				}
			}
		}
	}
	return indexes
}

func (b *builder) overrideSegments() error {
	segments := b.plan.Segments
	lines := make([]int, len(segments))
	for _, entry := range b.segments {
		index := slices.IndexFunc(segments, func(segment Segment) bool { return segment.Name == entry.name })
		if index < 0 {
			return b.newError(entry.line, "unknown segment %.80q; the segments are %s, %s and %s to %s",
				entry.name, segments[0].Name, segments[1].Name, segments[2].Name, segments[len(segments)-1].Name)
		}
		segments[index].Switch, segments[index].Subnet = cmp.Or(entry.switchName, entry.name), cmp.Or(entry.subnet, segments[index].Subnet)
		lines[index] = entry.line
	}
	for index, segment := range segments {
		if !segment.Subnet.IsValid() {
			return b.newError(lines[index], "segment %s is beyond the default subnets; set its subnet", segment.Name)
		}
		// Linux validates source addresses only for IPv4.
		if !segment.Subnet.Addr().Is4() && segment.Name != ConsortiumSegment {
			return b.newError(lines[index], "segment %s has the IPv6 subnet %s, on which an honest filter's kernel would pass forged packets on; "+
				"only the segment %s may use IPv6", segment.Name, segment.Subnet, ConsortiumSegment)
		}
		for otherIndex, other := range segments[:index] {
			line := max(lines[index], lines[otherIndex])
			if strings.EqualFold(segment.Switch, other.Switch) {
				return b.newError(line, "switch %q has both segments %s and %s; each segment needs its own switch", segment.Switch, other.Name, segment.Name)
			}
			if segment.Subnet.Overlaps(other.Subnet) {
				return b.newError(line, "subnet %s of segment %s overlaps subnet %s of segment %s", segment.Subnet, segment.Name, other.Subnet, other.Name)
			}
		}
	}
	return nil
}

func (b *builder) attachMachine(machineIndex int, segmentIndexes [2]int) error {
	machine, entry := b.plan.Machines[machineIndex], b.entries[machineIndex]
	if entry.address.IsValid() {
		return b.newError(entry.line, `%s has a single address, which needs "network: virtual"; in a physical network set outer and inner`, machine.NodeName)
	}
	for side, given := range entry.interfaces {
		segment := b.plan.Segments[segmentIndexes[side]]
		machine.Interfaces = append(machine.Interfaces, Interface{
			Name: cmp.Or(given.name, fmt.Sprintf("eth%d", side)), Address: given.address,
			Segment: segment.Name, Switch: segment.Switch, Subnet: segment.Subnet,
		})
		if !given.address.IsValid() {
			continue
		}
		if !isHostOf(segment.Subnet, given.address) {
			return b.newError(entry.line, "address %s of %s is not a host address of subnet %s of segment %s", given.address, machine.NodeName, segment.Subnet, segment.Name)
		}
		if err := b.reserveAddress(machineIndex, given.address); err != nil {
			return err
		}
	}
	if name := machine.Interfaces[outerSide].Name; name == machine.Interfaces[innerSide].Name {
		return b.newError(entry.line, "interface %q of %s is on two segments", name, machine.NodeName)
	}
	return nil
}

// assignDefaultAddress gives an interface without an address the lowest free one.
// In the consortium subnet company c searches from offset 256c, so that companies
// that do not see each other's inventories do not collide.
func (b *builder) assignDefaultAddress(machineIndex int, attachment *Interface) error {
	if attachment.Address.IsValid() {
		return nil
	}
	machine, address := b.plan.Machines[machineIndex], attachment.Subnet.Addr()
	if attachment.Segment == ConsortiumSegment {
		for range 256 * machine.Node.Cluster().Company {
			address = address.Next()
		}
	}
	for address = address.Next(); b.ownerByAddress[address] != ""; {
		address = address.Next()
	}
	if !isHostOf(attachment.Subnet, address) {
		return b.newError(b.entries[machineIndex].line, "subnet %s of segment %s has no default address for %s; enlarge it or set the address",
			attachment.Subnet, attachment.Segment, machine.NodeName)
	}
	attachment.Address = address
	return b.reserveAddress(machineIndex, address)
}

// isHostOf reports whether address is in subnet, and neither its first nor its last address.
func isHostOf(subnet netip.Prefix, address netip.Addr) bool {
	return subnet.Contains(address.Prev()) && subnet.Contains(address.Next())
}
