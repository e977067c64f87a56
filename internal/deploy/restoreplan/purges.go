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
		if p.NeedsRestart && !p.Tip.IsClosed() && len(p.Tip.VersionRetention.GetPurgingCompanies()) > 0 {
			return "  Repeat any later purge: its records are readable again.\n"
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
	return "  Repeat the lost purges. The lost machines may have had others, and the surviving executors know those of these keys:\n" + strings.Join(slices.Compact(lines), "")
}
