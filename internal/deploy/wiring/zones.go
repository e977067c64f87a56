package wiring

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/ledger"
)

// Zone is a set of machines that can fail together.
type Zone struct {
	Name         string `json:"name"`
	MachineCount int    `json:"machine_count"`
	// Outages are those that the loss of the zone causes.
	Outages []Outage `json:"outages"`
}

// Outage is a tier that loses more nodes than its cluster tolerates.
type Outage struct {
	Cluster        string `json:"cluster"`
	Tier           string `json:"tier"`
	LostCount      int    `json:"lost_count"`
	ToleratedCount int    `json:"tolerated_count"`
}

// tier is the orderers, one row of filters or the executors of a cluster.
type tier struct {
	// Outage has no LostCount.
	Outage
	// machineIndexes refer to Plan.Machines.
	machineIndexes []int
}

func (p *Plan) listTiers(companies []Company) (tiers []tier) {
	parameters := p.parameters
	for _, company := range companies {
		for shard := range parameters.ShardCount {
			for depth := range parameters.RowCount() + 2 {
				t := tier{Outage: Outage{Cluster: fmt.Sprintf("%s-s%d", company.Name, shard)}}
				switch depth {
				case 0:
					t.Tier, t.ToleratedCount = "orderers", parameters.OrdererFaults
				case parameters.RowCount() + 1:
					t.Tier, t.ToleratedCount = "executors", parameters.ExecutorFaults
				default:
					t.Tier, t.ToleratedCount = fmt.Sprintf("filters of row %d", depth-1), parameters.FilterFaults
				}
				for _, node := range parameters.ListTier(ledger.ClusterID{Company: company.ID, Shard: shard}, depth) {
					t.machineIndexes = append(t.machineIndexes, slices.Index(p.Machines, p.FindMachine(node)))
				}
				tiers = append(tiers, t)
			}
		}
	}
	return tiers
}

// spreadMachines gives each node without an entry the next machine of a zone. It takes the zone with the most unused machines
// among those whose loss the node's tier still tolerates. Without entries in nodes, that finds a safe assignment if there is one.
// The result depends only on the zones' order and sizes, so replacing a machine moves no other node.
func (b *builder) spreadMachines(tiers []tier) {
	unused := slices.Clone(b.zones)
	for _, t := range tiers {
		countExcess := func(machines []nodeEntry) int {
			return max(b.countInZone(t, machines[0].zone)+1-t.ToleratedCount, 0)
		}
		for _, machineIndex := range t.machineIndexes {
			if b.entries[machineIndex].line != 0 {
				continue
			}
			unused = slices.DeleteFunc(unused, func(machines []nodeEntry) bool { return len(machines) == 0 })
			best := 0
			for index, machines := range unused {
				if cmp.Or(countExcess(machines)-countExcess(unused[best]), len(unused[best])-len(machines)) < 0 {
					best = index
				}
			}
			b.entries[machineIndex], unused[best] = unused[best][0], unused[best][1:]
		}
	}
}

func (b *builder) countInZone(t tier, zone string) (machineCount int) {
	for _, index := range t.machineIndexes {
		if strings.EqualFold(b.entries[index].zone, zone) {
			machineCount++
		}
	}
	return machineCount
}

// describeZones sets the zones of the plan and of its machines.
func (b *builder) describeZones(tiers []tier) error {
	if !slices.ContainsFunc(b.entries, func(entry nodeEntry) bool { return entry.zone != "" }) {
		return nil
	}
	for index, entry := range b.entries {
		if entry.zone == "" {
			return b.newError(entry.line, "%s has no zone, but another machine has one", b.plan.Machines[index].NodeName)
		}
		zoneIndex := slices.IndexFunc(b.plan.Zones, func(zone Zone) bool { return strings.EqualFold(zone.Name, entry.zone) })
		if zoneIndex < 0 {
			zoneIndex, b.plan.Zones = len(b.plan.Zones), append(b.plan.Zones, Zone{Name: entry.zone, Outages: b.listOutages(tiers, entry.zone)})
		}
		b.plan.Machines[index].Zone = b.plan.Zones[zoneIndex].Name
		b.plan.Zones[zoneIndex].MachineCount++
	}
	slices.SortFunc(b.plan.Zones, func(a, b Zone) int { return cmp.Compare(a.Name, b.Name) })
	return nil
}

func (b *builder) listOutages(tiers []tier, zone string) []Outage {
	outages := []Outage{}
	for _, t := range tiers {
		if t.LostCount = b.countInZone(t, zone); t.LostCount > t.ToleratedCount {
			outages = append(outages, t.Outage)
		}
	}
	return outages
}

// appendZoneRows adds the tables of the zones, if the plan has any.
func (p *Plan) appendZoneRows(rows []byte) []byte {
	if len(p.Zones) == 0 {
		return rows
	}
	rows = fmt.Appendln(rows, "\nZONE\tNODES")
	for _, zone := range p.Zones {
		var names []string
		for _, machine := range p.Machines {
			if machine.Zone == zone.Name {
				names = append(names, machine.NodeName)
			}
		}
		rows = fmt.Appendf(rows, "%s\t%s\n", zone.Name, strings.Join(names, " "))
	}
	rows = fmt.Appendln(rows, "\nZONE\tITS LOSS STOPS")
	for _, zone := range p.Zones {
		if len(zone.Outages) == 0 {
			rows = fmt.Appendf(rows, "%s\tno cluster\n", zone.Name)
		}
		for _, o := range zone.Outages {
			rows = fmt.Appendf(rows, "%s\t%s, which loses %d %s and tolerates %d\n", zone.Name, o.Cluster, o.LostCount, o.Tier, o.ToleratedCount)
		}
	}
	return rows
}
