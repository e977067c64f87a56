package restoreplan

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// Describe returns a line for each of plans, in the order of their collections' names.
func Describe(plans []*Plan, now time.Time) string {
	var lines []string
	for _, p := range plans {
		caveats := p.listCaveats(now)
		lines = append(lines, fmt.Sprintf("%s: %s.\n", p.Collection.Name, strings.Join(append([]string{p.describeLog(len(caveats) == 0)}, caveats...), ". "))+p.describeLostPurges())
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

// describeLog claims that every record is recovered only if hasNoCaveat.
func (p *Plan) describeLog(hasNoCaveat bool) string {
	isShared := !p.Tip.HasOneSeat()
	switch position := p.Tip.GetLastPosition(); {
	case p.Tip.IsClosed() && p.MayLoseWrites():
		return fmt.Sprintf("it is closed, and recovered through position %d. If it has applied the verdict of a transfer since, that message is open again. "+
			"Submit the revocations again", position)
	case p.Tip.IsClosed() && hasNoCaveat:
		return "it is closed, and all of its records are recovered. Submit the revocations again"
	case p.Tip.IsClosed():
		return "it is closed. Submit the revocations again"
	case isShared && p.NeedsRestart:
		return fmt.Sprintf("this company's copy is closed after position %d, and lacks any later write", position)
	case p.closureObstacle != "":
		return fmt.Sprintf("the stores reach position %d, which precedes its closure. It may not answer until a further restore, %s", position, p.closureObstacle)
	case isShared && slices.ContainsFunc(p.Collection.ListMembershipChanges(), func(m *ledger.MembershipChange) bool { return m.Closes }):
		return fmt.Sprintf("the stores reach position %d, which precedes its closure. It may not answer again, but \"cordon backup export\" reads it", position)
	case p.NeedsRestart && p.ReportedPosition > position:
		return fmt.Sprintf("recovered through position %d. Positions %d to %d are lost on every shard, and so is any later one", position, position+1, p.ReportedPosition)
	case p.NeedsRestart:
		return fmt.Sprintf("recovered through position %d. Any later one is lost, and too few orderers have reported to tell whether there was one", position)
	case !hasNoCaveat:
		return fmt.Sprintf("the stores reach position %d", position)
	case isShared:
		return fmt.Sprintf("nothing is lost. The stores reach position %d, and the other members supply the rest, unless they have lost it too", position)
	default:
		return fmt.Sprintf("nothing is lost. The stores reach position %d", position)
	}
}

// listCaveats returns a sentence for each thing that the collection needs, and that neither the stores nor its log may supply.
func (p *Plan) listCaveats(now time.Time) (caveats []string) {
	for _, shard := range p.ImportedShards {
		if len(p.executors.selectShard(shard)) == 0 {
			caveats = append(caveats, fmt.Sprintf("No executor's store of shard %d has the records with which it started, and no log holds them. "+
				"It answers only after \"Supplying imported records\" in docs/internals/repair.md", shard))
		}
	}
	if p.lacksSupplier() {
		caveats = append(caveats, "Every other member of that time has since been removed, and a member that was added has no earlier block. "+
			"It may never answer here again, but \"cordon backup export\" reads it")
	}
	retention := time.Duration(p.Collection.LogRetention.GetSeconds()) * time.Second
	if retention > 0 && !p.Tip.HasOneSeat() && !p.hasStoresFrom(now.Add(-retention)) {
		caveats = append(caveats, fmt.Sprintf("A cluster has no store that is younger than the log retention of %v, so the other members may have deleted blocks that it lacks. "+
			"If they have, it never answers here again, and they must remove this company or close it", retention))
	}
	return caveats
}

// hasStoresFrom reports whether each tier of each shard has a report from minTime or later.
func (p *Plan) hasStoresFrom(minTime time.Time) bool {
	isRecent := func(s *source) bool { return s.timeNs >= minTime.UnixNano() }
	for shard := range p.Checkpoints {
		if !slices.ContainsFunc(p.orderers.selectShard(shard), isRecent) || !slices.ContainsFunc(p.executors.selectShard(shard), isRecent) {
			return false
		}
	}
	return true
}

// lacksSupplier reports whether the company's approved changes omit every other member that has the blocks after the tip.
// With lanes the seat cannot supply the other clusters, so the tip of each shard's stores counts too. A closure is described by itself.
func (p *Plan) lacksSupplier() bool {
	tips := []*ledger.Header{p.Tip}
	for shard := range p.Checkpoints {
		if stores := p.orderers.selectShard(shard); p.Tip.HasLanes() && len(stores) > 0 {
			tips = append(tips, stores[0].tip)
		}
	}
	return !p.Tip.HasOneSeat() && slices.ContainsFunc(tips, p.lacksSupplierAfter)
}

func (p *Plan) lacksSupplierAfter(tip *ledger.Header) bool {
	return slices.ContainsFunc(p.Collection.ListMembershipChanges(), func(change *ledger.MembershipChange) bool {
		remaining := slices.DeleteFunc(tip.ListMembers(), func(member ledger.CompanyID) bool { return change.Omits(p.Collection, member) })
		return !change.Closes && len(remaining) == 1
	})
}
