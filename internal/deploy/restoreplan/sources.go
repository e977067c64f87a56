package restoreplan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Report is a report of one of the company's orderers or executors.
type Report struct {
	*wire.StoreReport
	// Path appears only in errors.
	Path string
}

// source is what one store holds of one collection.
type source struct {
	*wire.CollectionReport
	path       string
	node       ledger.NodeID
	isSurvivor bool
	timeNs     int64
	// restartPosition is that of the last restart in the node's configuration, in any collection.
	restartPosition uint64
	// tip and checkpoints are verified, and only an orderer has them.
	tip         *ledger.Header
	checkpoints []ledger.Checkpoint
}

// sourceList is in descending order of position and height. Among equal ones, survivors come first.
type sourceList []*source

func listSources(directory *ledger.Directory, collection *ledger.Collection, reports []Report) (sources sourceList, _ error) {
	for _, report := range reports {
		for _, reported := range report.Collections {
			if ledger.CollectionID(reported.Collection) != collection.ID {
				continue
			}
			s := &source{CollectionReport: reported, path: report.Path, node: ledger.NodeID(report.Node), isSurvivor: report.IsSurvivor, timeNs: report.TimeNs}
			s.restartPosition = report.RestartPosition
			if s.node.Role() == ledger.RoleOrderer {
				if err := s.verifyOrdererReport(directory, collection); err != nil {
					return nil, fmt.Errorf("%s: %w", report.Path, err)
				}
			}
			if s.isSurvivor {
				if slices.ContainsFunc(sources, func(other *source) bool { return other.isSurvivor && other.node == s.node }) {
					return nil, fmt.Errorf("%s is a second report of %s", report.Path, directory.FormatNodeName(s.node))
				}
				sources = slices.Insert(sources, 0, s)
			} else {
				sources = append(sources, s)
			}
		}
	}
	sources.sortByProgress()
	sources.omitAbandonedBlocks()
	sources.sortByProgress()
	return sources, cmp.Or(sources.checkOneLog(), sources.selectRole(ledger.RoleOrderer).reconcileClaims())
}

func (l sourceList) sortByProgress() {
	slices.SortStableFunc(l, func(a, b *source) int {
		return cmp.Or(cmp.Compare(b.Position, a.Position), cmp.Compare(b.Height, a.Height))
	})
}

// omitAbandonedBlocks shortens the report of a stopped executor that has not applied a restart which the orderers have. Such an
// executor refuses to start while no plan has listed its lost purges, and discards those blocks once one has.
func (l sourceList) omitAbandonedBlocks() {
	orderers := l.selectRole(ledger.RoleOrderer)
	if len(orderers) == 0 {
		return
	}
	for _, s := range l.selectRole(ledger.RoleExecutor) {
		// A store that follows a superseded restart may leave the log at an earlier block.
		restart := orderers[0].tip.Restarts.FindFirstAfter(s.Position)
		if s.isSurvivor && restart != nil && s.Height > restart.Height && !ledger.SpansRestart(restart.LastPosition, s.Position) {
			s.CollectionReport = proto.CloneOf(s.CollectionReport)
			s.Height, s.Position = restart.Height, restart.LastPosition
		}
	}
}

// namesSeat reports whether an orderer has reported its seat, votes and vector. For an open shared collection, it usually has not.
func (s *source) namesSeat() bool { return len(s.RequiredHeights) > 0 }

func (s *source) verifyOrdererReport(directory *ledger.Directory, collection *ledger.Collection) (err error) {
	verifyHeader := func(encoded []byte, attestations []*wire.Signature) (*ledger.Header, error) {
		header, err := directory.ParseHeader(collection, encoded)
		if err == nil {
			_, err = directory.VerifyBlockAttestations(s.node.Cluster(), header, attestations)
		}
		return header, err
	}
	if s.tip = ledger.NewGenesisHeader(collection); s.Height >= collection.GetFirstHeight() {
		if s.tip, err = verifyHeader(s.Header, s.Attestations); err != nil {
			return err
		}
	}
	// A restart repeats the vector of its parent.
	if !s.tip.HasVector() && s.namesSeat() {
		base := ledger.NewGenesisHeader(collection)
		if s.VectorBase != nil {
			base, err = verifyHeader(s.VectorBase.Header, s.VectorBase.Attestations)
		}
		if err == nil {
			err = s.tip.ResolveVector(base)
		}
		if err != nil {
			return fmt.Errorf("vector of block %d: %w", s.Height, err)
		}
	}
	hasEveryShard := len(s.RequiredHeights) == directory.ShardCount && len(s.PendingHeights) == directory.ShardCount && int(s.SeatShard) < directory.ShardCount
	if s.tip.Height != s.Height || s.tip.GetLastPosition() != s.Position || (s.tip.HasOneSeat() || s.namesSeat()) && !hasEveryShard {
		return errors.New("the report's numbers do not match its header")
	}
	for _, proof := range s.Checkpoints {
		checkpoint, err := directory.AdvanceCheckpoint(collection.ID, s.node.Cluster(), ledger.Checkpoint{}, proof)
		if err != nil {
			return err
		}
		s.checkpoints = append(s.checkpoints, checkpoint)
	}
	return nil
}

// checkOneLog refuses a store with blocks that the restarts in another one have abandoned.
func (l sourceList) checkOneLog() error {
	orderers := l.selectRole(ledger.RoleOrderer)
	if len(orderers) == 0 {
		return nil
	}
	restarts := orderers[0].tip.Restarts
	for _, s := range l {
		isAbandoned := restarts.ExcludesState(s.Height, s.Position)
		if isAbandoned && s.isSurvivor && s.node.Role() == ledger.RoleOrderer && s.restartPosition >= restarts.GetPosition() {
			return fmt.Errorf("the orderer of %s has not run since the last restore, so it still has blocks that this has abandoned; "+
				"start that orderer once, with the other nodes, and then repeat the procedure with new reports", s.path)
		}
		if isAbandoned {
			return fmt.Errorf("%s has blocks that were abandoned by the restore that %s follows; omit one of them", s.path, orderers[0].path)
		}
	}
	return nil
}

// reconcileClaims compares what orderers' reports state without a proof. It refuses two seats for one epoch, and
// gives the reports of one block the highest of their required heights.
func (l sourceList) reconcileClaims() error {
	for _, s := range l {
		for _, other := range l {
			if s.namesSeat() && other.namesSeat() && consensus.GetNextEpoch(s.tip) == consensus.GetNextEpoch(other.tip) && s.SeatShard != other.SeatShard {
				return fmt.Errorf("%s and %s name different seats for one epoch; omit the report of the faulty orderer", s.path, other.path)
			}
			for shard := 0; s.Height == other.Height && shard < min(len(s.RequiredHeights), len(other.RequiredHeights)); shard++ {
				s.RequiredHeights[shard] = max(s.RequiredHeights[shard], other.RequiredHeights[shard])
			}
		}
	}
	return nil
}

func (l sourceList) selectRole(role ledger.Role) sourceList {
	return slices.DeleteFunc(slices.Clone(l), func(s *source) bool { return s.node.Role() != role })
}

func (l sourceList) selectShard(shard int) sourceList {
	return slices.DeleteFunc(slices.Clone(l), func(s *source) bool { return s.node.Cluster().Shard != shard })
}

// selectWitnesses returns the stopped orderers that have every block and batch that they ever voted for.
func (l sourceList) selectWitnesses() sourceList {
	return slices.DeleteFunc(slices.Clone(l), func(s *source) bool { return !s.isSurvivor || !s.HasVotes })
}

func (l sourceList) getMaxHeight() (height uint64) {
	for _, s := range l {
		height = max(height, s.Height)
	}
	return height
}
