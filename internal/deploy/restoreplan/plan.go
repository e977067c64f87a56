package restoreplan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Plan says how one collection continues.
type Plan struct {
	Collection *ledger.Collection
	// Tip is the last block that the company's own stores supply, and SeatShard the shard that has a private collection's seat after it.
	Tip       *ledger.Header
	SeatShard int
	// NeedsRestart means that blocks after Tip may have been committed, and are lost.
	NeedsRestart bool
	// ReportedPosition is the highest position in any report.
	ReportedPosition uint64
	// Checkpoints has, by shard, the checkpoint from which the executors execute the log again.
	Checkpoints []ledger.Checkpoint
	// ImportedShards lists the shards whose genesis has records, which no log holds. The caller of Build sets it.
	ImportedShards []int

	orderers, executors sourceList
	// closureObstacle says why PlanClosures has planned no restart for a closure that needs one.
	closureObstacle string
}

// Build returns the plan of collection. directory must have no restarts, since a restore may supersede an unfinished one.
func Build(directory *ledger.Directory, collection *ledger.Collection, reports []Report) (*Plan, error) {
	sources, err := listSources(directory, collection, reports)
	if err != nil {
		return nil, fmt.Errorf("collection %q: %w", collection.Name, err)
	}
	p := &Plan{
		Collection: collection, Tip: ledger.NewGenesisHeader(collection), SeatShard: collection.Committee[0].Shard,
		orderers: sources.selectRole(ledger.RoleOrderer), executors: sources.selectRole(ledger.RoleExecutor),
	}
	if len(sources) > 0 {
		p.ReportedPosition = sources[0].Position
	}
	if index := slices.IndexFunc(p.orderers, func(s *source) bool { return !s.tip.HasOneSeat() || p.isComplete(s) }); index >= 0 {
		p.Tip, p.SeatShard = p.orderers[index].tip, int(p.orderers[index].SeatShard)
	}
	p.NeedsRestart = p.Tip.HasOneSeat() && !p.excludesLoss(2*directory.OrdererFaults+1)
	return p, p.selectCheckpoints(directory.ShardCount)
}

// selectCheckpoints sets Checkpoints for Tip, and returns an error unless every shard can resume from its own.
func (p *Plan) selectCheckpoints(shardCount int) error {
	p.Checkpoints = nil
	for shard := range shardCount {
		p.Checkpoints = append(p.Checkpoints, p.selectCheckpoint(shard))
	}
	return cmp.Or(p.checkHorizons(), p.checkBases())
}

// checkHorizons requires that the retention has deleted no block that a shard must fetch or execute again.
func (p *Plan) checkHorizons() error {
	for shard, checkpoint := range p.Checkpoints {
		for _, orderer := range p.orderers {
			if orderer.Horizon > max(checkpoint.Height, p.Collection.GetFirstHeight()) {
				return fmt.Errorf("collection %q: shard %d can resume only from block %d, but the retention has deleted the blocks before %d from %s; "+
					"use later backups or, for every cluster, backups of about the same time", p.Collection.Name, shard, checkpoint.Height, orderer.Horizon, orderer.path)
			}
		}
	}
	return nil
}

// checkBases requires that no base in an executor's store has deleted a version that a shard must read again.
func (p *Plan) checkBases() error {
	var paths []string
	height := p.getLowestCheckpointHeight()
	for _, s := range p.executors {
		if height < s.MinResumeHeight {
			paths = append(paths, s.path)
		}
	}
	if len(paths) == 0 {
		return nil
	}
	slices.Sort(paths)
	return fmt.Errorf("collection %q: the retention has deleted versions that the blocks after %d may read from the stores of %s; "+
		"omit those reports, and restore their executors from an earlier backup", p.Collection.Name, height, strings.Join(paths, ", "))
}

func (p *Plan) getLowestCheckpointHeight() uint64 {
	return slices.MinFunc(p.Checkpoints, func(a, b ledger.Checkpoint) int { return cmp.Compare(a.Height, b.Height) }).Height
}

// isComplete reports whether every shard can get its batches of all blocks through the tip of candidate.
func (p *Plan) isComplete(candidate *source) bool {
	for shard, height := range candidate.RequiredHeights {
		if p.orderers.selectShard(shard).getMaxHeight() < height {
			return false
		}
	}
	return true
}

// excludesLoss reports whether every block that may be committed is complete. Any quorum of the seat's witnesses holds
// all of those blocks, and any quorum of another cluster's witnesses holds that cluster's batches in them.
func (p *Plan) excludesLoss(quorumSize int) bool {
	if len(p.orderers) == 0 {
		return false
	}
	highest := p.orderers[0]
	voters := slices.DeleteFunc(p.orderers.selectShard(int(highest.SeatShard)).selectWitnesses(), func(s *source) bool {
		return consensus.GetNextEpoch(s.tip) != consensus.GetNextEpoch(highest.tip)
	})
	if len(voters) < quorumSize {
		return false
	}
	// A store with a later block shows that the voters run on old disks.
	if height := max(highest.Height, p.executors.getMaxHeight()); !slices.ContainsFunc(voters, func(s *source) bool { return s.StoredHeight >= height }) {
		return false
	}
	for _, voter := range voters {
		for shard, height := range voter.PendingHeights {
			if cluster := p.orderers.selectShard(shard); len(cluster.selectWitnesses()) < quorumSize && cluster.getMaxHeight() < height {
				return false
			}
		}
	}
	return true
}

// selectCheckpoint returns the highest checkpoint that the log keeps and an executor of shard has reached.
func (p *Plan) selectCheckpoint(shard int) (selected ledger.Checkpoint) {
	maxHeight := min(p.executors.selectShard(shard).getMaxHeight(), p.Tip.Height)
	for _, orderer := range p.orderers.selectShard(shard) {
		for _, checkpoint := range orderer.checkpoints {
			if checkpoint.Height <= maxHeight && checkpoint.Height > selected.Height {
				selected = checkpoint
			}
		}
	}
	return selected
}

// MayLoseWrites reports whether the plan abandons blocks that may hold a write. After a closure, the only writes that a
// delivery cannot repeat are a source's verdicts, and the company may have upgraded its copy after the tip.
func (p *Plan) MayLoseWrites() bool {
	appliesVerdicts := p.Tip.Membership.GetClosedForAll() && p.Collection.GetApprovedFormat().GetRules().SettlesAfterClosure
	return p.NeedsRestart && (!p.Tip.IsClosed() || appliesVerdicts)
}

// Supersedes reports whether restart is one of the collection's that the recovered log does not have.
func (p *Plan) Supersedes(restart *wire.Restart) bool {
	return ledger.CollectionID(restart.Collection) == p.Collection.ID && restart.NextPosition > p.Tip.Restarts.GetPosition()
}

// BuildNodePlan returns the part of an orderer or an executor. restart is nil unless the plan needs one.
func (p *Plan) BuildNodePlan(node ledger.NodeID, restart *wire.Block) *wire.CollectionPlan {
	shard := node.Cluster().Shard
	plan := &wire.CollectionPlan{Collection: uint64(p.Collection.ID), Checkpoint: p.Checkpoints[shard].Proof, Restart: restart}
	tier, neededHeight := p.executors.selectShard(shard), p.Checkpoints[shard].Height
	if node.Role() == ledger.RoleOrderer {
		tier = p.orderers.selectShard(shard)
		neededHeight = min(tier.getMaxHeight(), p.Tip.Height)
	} else {
		plan.SiblingLag, plan.ReportedPurgePosition = neededHeight-p.getLowestCheckpointHeight(), p.findLastLostPurge(shard)
	}
	// A node that has not reported may start empty, unless only a backup has the needed blocks.
	if !slices.ContainsFunc(tier, func(s *source) bool { return s.isSurvivor && s.Height >= neededHeight }) {
		plan.MinHeight = neededHeight
	}
	for _, s := range tier {
		if s.isSurvivor && s.node == node {
			if plan.MinHeight = min(s.Height, neededHeight); s.HasVotes && restart == nil && p.Tip.HasOneSeat() {
				plan.MaxStoredHeight = &s.StoredHeight
			}
		}
	}
	return plan
}
