package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/wire"
)

// A restart continues a private or closed collection, or closes a shared one, from an earlier block after a disaster. The blocks that followed that one are
// abandoned. Their heights are used again, and their positions never are. See docs/internals/restore.md, "Restarts".
const (
	// MaxRestartCount bounds the size of a header.
	MaxRestartCount = 32
	maxRestartBytes = 48
	// minSkippedPositions is what a log reaches in three years at a million transactions per second.
	minSkippedPositions = 100_000_000_000_000
	// maxRestartPosition keeps positions below 2^53, so that they stay exact as JSON numbers.
	maxRestartPosition = 1<<53 - 10*minSkippedPositions
)

// ErrAbandoned marks a block or a statement that is not on the log that the last restart continues.
var ErrAbandoned = errors.New("it belongs to a part of the log that \"cordon company restore\" has abandoned")

// Restarts lists the restarts of one collection, oldest first.
type Restarts []*wire.Restart

// GetLast returns the last restart, or nil.
func (r Restarts) GetLast() *wire.Restart {
	if len(r) == 0 {
		return nil
	}
	return r[len(r)-1]
}

// GetPosition returns the first position after the last restart, which identifies that restart, or zero.
func (r Restarts) GetPosition() uint64 { return r.GetLast().GetNextPosition() }

// ComputeRestartDigest returns the element of wire.Authority.KeptDigests for restart.
func ComputeRestartDigest(restart *wire.Restart) Hash {
	return ComputeHash("kept-restart", wire.Encode(restart))
}

// IsLost reports whether position may have been that of an abandoned transaction.
// The position just before NextPosition is not lost: it names the state after the restart's own block.
func (r Restarts) IsLost(position uint64) bool {
	return slices.ContainsFunc(r, func(restart *wire.Restart) bool {
		return position > restart.LastPosition && position < restart.NextPosition-1
	})
}

// FindFirstAfter returns the first restart that a log which ends at position has not passed, or nil.
func (r Restarts) FindFirstAfter(position uint64) *wire.Restart {
	if index := slices.IndexFunc(r, func(restart *wire.Restart) bool { return position < restart.NextPosition-1 }); index >= 0 {
		return r[index]
	}
	return nil
}

// SpansRestart reports whether two positions of a log are further apart than its transactions can take it.
// The earlier one may be lost, and so be later than the position from which the restart has skipped.
func SpansRestart(earlier, later uint64) bool {
	return later > earlier && later-earlier >= minSkippedPositions/2
}

// Excludes reports whether the block at height, whose own last restart has restartPosition, is abandoned.
// A block after a later restart than all of r is not.
func (r Restarts) Excludes(height, restartPosition uint64) bool {
	var expectedPosition uint64
	for _, restart := range r {
		if restart.Height < height {
			expectedPosition = restart.NextPosition
		}
	}
	return restartPosition != expectedPosition && restartPosition <= r.GetPosition()
}

// ExcludesState reports whether the block at height, whose last position is position, is abandoned.
func (r Restarts) ExcludesState(height, position uint64) bool {
	return slices.ContainsFunc(r, func(restart *wire.Restart) bool {
		return position < restart.NextPosition-1 && (height > restart.Height || position > restart.LastPosition)
	})
}

// ComputeSigningID returns what votes name in place of id after the restarts, so that no vote from before them is valid.
// After a restart it is even, and so no collection's ID.
func (r Restarts) ComputeSigningID(id CollectionID) CollectionID {
	if len(r) == 0 {
		return id
	}
	return id ^ CollectionID(r.GetPosition()<<1|1)
}

// GetSigningID returns the signing ID after all restarts in the directory.
func (c *Collection) GetSigningID() CollectionID { return c.Restarts.ComputeSigningID(c.ID) }

// HasOneSeat reports whether one company orders the blocks after h by itself, so that no partner holds them.
func (h *Header) HasOneSeat() bool { return len(h.collection.Committee) == 1 || h.IsClosed() }

// FindLatestRestartPosition returns the highest next position among the restarts of any collections, or zero.
func FindLatestRestartPosition(restarts []*wire.Restart) (position uint64) {
	for _, restart := range restarts {
		position = max(position, restart.GetNextPosition())
	}
	return position
}

// IsRestart reports whether the block is the first one after a restart.
func (h *Header) IsRestart() bool {
	return len(h.Restarts) > 0 && h.Restarts.GetLast().Height+1 == h.Height
}

// GetParentPosition returns the last position of the block's parent.
func (h *Header) GetParentPosition() uint64 {
	if h.IsRestart() {
		return h.Restarts.GetLast().LastPosition
	}
	return h.FirstPosition - 1
}

// NewRestartHeader returns the empty block of term that continues the log after parent, and ends its epoch with change.
// That replaces the only seat or, if other members order parent, closes the collection without them.
// usedPosition is the highest position that the caller knows of. The next position is congruent to the Unix time in
// microseconds, which separates two restarts that know nothing of each other.
func (p Parameters) NewRestartHeader(parent *Header, term uint64, change *wire.SignedChange, usedPosition uint64, now time.Time) (*Header, error) {
	if parent.GetFormat() < Format2 || len(parent.Restarts) >= MaxRestartCount {
		return nil, fmt.Errorf("block %d has format %d and follows %d restarts; a restart needs at least format 2 and fewer than %d earlier ones",
			parent.Height, parent.GetFormat(), len(parent.Restarts), MaxRestartCount)
	}
	restart := &wire.Restart{Collection: parent.Collection, Height: parent.Height, LastPosition: parent.GetLastPosition()}
	lowestPosition := max(usedPosition, restart.LastPosition) + minSkippedPositions
	restart.NextPosition = lowestPosition + (uint64(now.UnixMicro())+minSkippedPositions-lowestPosition%minSkippedPositions)%minSkippedPositions
	if restart.NextPosition > maxRestartPosition {
		return nil, fmt.Errorf("earlier restarts have used up the positions: the next one, %d, exceeds %d", restart.NextPosition, uint64(maxRestartPosition))
	}
	fields := &wire.Header{
		Term: term, SignedChange: change, TimestampNs: parent.TimestampNs + 1,
		DependencyHeights: parent.DependencyHeights, DependencyPositions: parent.DependencyPositions,
	}
	if parent.Height == 0 {
		fields.TimestampNs = now.UnixNano()
	}
	for range p.ShardCount + 1 {
		fields.Sections = append(fields.Sections, SummarizeSection(nil))
	}
	return p.buildHeader(parent, fields, nil, append(slices.Clip(parent.Restarts), restart)), nil
}

func checkRestarts(header, parent *Header) error {
	expected := parent.Restarts
	if header.IsRestart() {
		isEmpty := header.CountBytes()+header.CountTransactions() == 0
		replacesOnlySeat := header.Change != nil && header.Change.Seat != nil && parent.HasOneSeat()
		closesAlone := header.Change.GetMembership().isSoleClosure() && !parent.HasOneSeat()
		if parent.GetFormat() < Format2 || !replacesOnlySeat && !closesAlone || !isEmpty ||
			header.FirstPosition < parent.GetLastPosition()+minSkippedPositions {
			return fmt.Errorf("restart in block %d is not an empty block that skips positions, and replaces the only seat or closes the collection alone", header.Height)
		}
		expected = append(slices.Clip(expected), &wire.Restart{
			Collection: header.Collection, Height: parent.Height, LastPosition: parent.GetLastPosition(), NextPosition: header.FirstPosition,
		})
	}
	if !slices.EqualFunc(header.Restarts, expected, func(a, b *wire.Restart) bool { return proto.Equal(a, b) }) {
		return fmt.Errorf("restarts of block %d do not follow from its parent", header.Height)
	}
	return nil
}

func (d *Directory) addRestarts(restarts []*wire.Restart) error {
	for _, restart := range restarts {
		collection := d.FindCollection(CollectionID(restart.GetCollection()))
		if collection == nil || restart.NextPosition <= collection.Restarts.GetPosition() {
			return errors.New("restart is out of order, or not of a collection in the directory")
		}
		collection.Restarts = append(collection.Restarts, restart)
	}
	return nil
}

// IsAbandoned reports whether statement is that of an abandoned block.
func (d *Directory) IsAbandoned(statement *Statement) bool {
	collection := d.FindCollection(CollectionID(statement.Collection))
	return collection != nil && collection.Restarts.Excludes(statement.Height, statement.RestartPosition)
}

// ParseCurrentStatement is ParseStatement that also refuses the statement of an abandoned block, whose signature stays valid.
func (d *Directory) ParseCurrentStatement(id CollectionID, cluster ClusterID, encoded []byte) (*Statement, error) {
	statement, err := ParseStatement(id, cluster, encoded)
	if err == nil && d.IsAbandoned(statement) {
		return nil, fmt.Errorf("statement %d: %w", statement.Sequence, ErrAbandoned)
	}
	return statement, err
}

// CopyWithoutRestarts returns a collection under which abandoned headers parse too.
func (c *Collection) CopyWithoutRestarts() *Collection {
	copied := *c
	copied.Restarts = nil
	return &copied
}
