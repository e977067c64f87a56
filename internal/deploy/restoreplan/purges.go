package restoreplan

import (
	"fmt"
	"slices"
	"strings"
)

// findLastLostPurge returns the position of the last purge in shard that a report lists and the plan abandons, or zero.
func (p *Plan) findLastLostPurge(shard int) (position uint64) {
	for _, s := range p.executors.selectShard(shard) {
		if len(s.Purges) > 0 && p.isAbandoned(s.Purges[0].Position) {
			position = max(position, s.Purges[0].Position)
		}
	}
	return position
}

func (p *Plan) isAbandoned(position uint64) bool {
	return p.NeedsRestart && position > p.Tip.GetLastPosition() || p.Tip.Restarts.IsLost(position)
}

// HasLostPurges reports whether a store has a purge that the plan abandons.
func (p *Plan) HasLostPurges() bool {
	for shard := range p.Checkpoints {
		if p.findLastLostPurge(shard) > 0 {
			return true
		}
	}
	return false
}

// describeLostPurges returns indented lines about the purges that the plan may abandon.
func (p *Plan) describeLostPurges() string {
	if !p.HasLostPurges() {
		if p.NeedsRestart && p.mayHaveLaterPurges() {
			return "  Repeat any later purge: its records are readable again.\n" + p.describeClosedPurges()
		}
		return ""
	}
	var lines []string
	for _, s := range p.executors {
		for _, purge := range s.Purges {
			if p.isAbandoned(purge.Position) {
				lines = append(lines, fmt.Sprintf("    %+q\n", purge.Key))
			}
		}
		if p.isAbandoned(s.OmittedPurgePosition) {
			lines = append(lines, fmt.Sprintf("    and more, through position %d of shard %d\n", s.OmittedPurgePosition, s.node.Cluster().Shard))
		}
	}
	slices.Sort(lines)
	return "  Repeat the lost purges. The lost machines may have had others, and the surviving executors know those of these keys:\n" + strings.Join(slices.Compact(lines), "") +
		p.describeClosedPurges()
}

// mayHaveLaterPurges includes the purgers that the company has approved since the tip.
func (p *Plan) mayHaveLaterPurges() bool {
	hasPurgers := len(p.Tip.VersionRetention.GetPurgingCompanies())+len(p.Collection.FindApprovedRetention().GetPurgingCompanies()) > 0
	return hasPurgers && (!p.Tip.IsClosed() || p.Collection.GetApprovedFormat().GetRules().RetainsAfterClosure)
}

// describeClosedPurges returns an indented line if the collection is closed after the plan.
func (p *Plan) describeClosedPurges() string {
	if p.Tip.HasOneSeat() && !p.Tip.IsClosed() {
		return ""
	}
	return "  A closed collection accepts a purge only in format 4, and if \"cordon collection retain --purgers\" names your company. Neither needs a partner.\n"
}
