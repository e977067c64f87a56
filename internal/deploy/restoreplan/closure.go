package restoreplan

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// Voters that have lost their voting records need another member as a witness. A company that closes a collection alone has
// none, so its voters can never order that closure. A restart then carries it. So it does if a shard has lost batches of its lane, since
// no partner supplies those any more. The restart follows the last block for which every shard has its batches.

// maxUnanimousMemberCount is the largest committee whose every quorum includes each member.
const maxUnanimousMemberCount = 3

// PlanClosures gives a restart to each of plans whose approved closure needs one, unless a dependent may have read a later block.
func PlanClosures(directory *ledger.Directory, plans []*Plan) error {
	quorumSize := 2*directory.OrdererFaults + 1
	for _, p := range plans {
		if p.Tip.HasOneSeat() || !p.NeedsRestart && p.isUnstartable(directory) {
			continue
		}
		// NeedsRestart is set if an unfinished restore has already ended the voters' epoch.
		if p.Collection.FindSoleClosure() == nil || !p.NeedsRestart && p.countVotersWithRecords() >= quorumSize && !p.hasLostLaneBatches(quorumSize) {
			if p.NeedsRestart {
				return fmt.Errorf("collection %q was restarted after its closure; add the report of a store that has that closure", p.Collection.Name)
			}
			continue
		}
		last := p.findCompleteSource()
		if p.closureObstacle = "which needs new reports of the stopped orderers"; last != nil {
			p.closureObstacle = findLaterReader(directory, plans, last.tip, quorumSize)
		}
		if p.closureObstacle != "" {
			if p.NeedsRestart {
				return fmt.Errorf("collection %q needs the restart of an unfinished restore, %s", p.Collection.Name, p.closureObstacle)
			}
			continue
		}
		p.Tip, p.SeatShard, p.NeedsRestart = last.tip, int(last.SeatShard), true
		if err := p.selectCheckpoints(directory.ShardCount); err != nil {
			return err
		}
	}
	return nil
}

// isUnstartable reports whether no report has a block of the collection, and its first seat can commit none.
// A restart would keep that seat, and the nodes would then wait for the collection because it has a block.
func (p *Plan) isUnstartable(directory *ledger.Directory) bool {
	hasBlock := max(p.orderers.getMaxHeight(), p.executors.getMaxHeight()) >= p.Collection.GetFirstHeight()
	return !hasBlock && len(p.orderers) > 0 && directory.IsUnstartable(p.Collection, p.orderers[0].node.Cluster().Company)
}

// findSeatSource returns the longest store of an orderer whose own cluster has the seat, or nil.
func (p *Plan) findSeatSource() *source {
	if index := slices.IndexFunc(p.orderers, (*source).hasSeat); index >= 0 {
		return p.orderers[index]
	}
	return nil
}

// findCompleteSource returns the longest store, up to that of findSeatSource, through whose tip every shard has its batches, or nil.
func (p *Plan) findCompleteSource() *source {
	seat := p.findSeatSource()
	if seat == nil || !seat.tip.GetRules().HasLanes {
		return seat
	}
	if index := slices.IndexFunc(p.orderers, func(s *source) bool { return s.namesSeat() && s.Height <= seat.Height && p.isComplete(s) }); index >= 0 {
		return p.orderers[index]
	}
	return nil
}

// hasLostLaneBatches reports whether the seat has only the digest of a batch that the stores of its shard may lack.
// quorumSize witnesses of that shard include one that has reported the batch, and so still holds it.
func (p *Plan) hasLostLaneBatches(quorumSize int) bool {
	seat := p.findSeatSource()
	if seat == nil || !seat.tip.GetRules().HasLanes {
		return false
	}
	for shard, height := range seat.RequiredHeights {
		if cluster := p.orderers.selectShard(shard); len(cluster.selectWitnesses()) < quorumSize && cluster.getMaxHeight() < height {
			return true
		}
	}
	return false
}

func (s *source) hasSeat() bool { return s.namesSeat() && int(s.SeatShard) == s.node.Cluster().Shard }

func (p *Plan) countVotersWithRecords() int {
	return len(slices.DeleteFunc(p.orderers.selectWitnesses(), func(s *source) bool { return !s.hasSeat() }))
}

// findLaterReader returns a clause about a dependent that may name a block after tip, or "". A restart uses those heights again.
func findLaterReader(directory *ledger.Directory, plans []*Plan, tip *ledger.Header, quorumSize int) string {
	id := ledger.CollectionID(tip.Collection)
	for _, dependent := range directory.Collections {
		if !slices.Contains(dependent.Supersets, id) || dependent.IsAbandoned {
			continue
		}
		index := slices.IndexFunc(plans, func(p *Plan) bool { return p.Collection.ID == dependent.ID })
		if index < 0 {
			return fmt.Sprintf("which must include its dependent %s", dependent.Name)
		}
		last := plans[index].Tip
		if !last.HasOneSeat() {
			// The partners cannot have committed a block without this company's votes, which its recovered voters have stored.
			if len(last.ListMembers()) > maxUnanimousMemberCount || plans[index].countVotersWithRecords() < quorumSize {
				return fmt.Sprintf("which needs reports from after its dependent %s has recovered or, with over three members, was closed", dependent.Name)
			}
			last = plans[index].findSeatSource().tip
		}
		if entry, found := last.FindDependency(id); found && last.DependencyHeights[entry] > tip.Height {
			return fmt.Sprintf("which needs a store with block %d, since its dependent %s has read that", last.DependencyHeights[entry], dependent.Name)
		}
	}
	return ""
}
