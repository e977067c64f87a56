package submission

import (
	"bytes"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A client remembers the last vector that each scope has received, and its envelopes name that vector's position.
// If the block's header lists the entries that have changed since an earlier position, the reply has only those.

// minDeltaEntryCount nonzero entries take more bytes in a reply than a known position does in an envelope.
const minDeltaEntryCount = 2

// knownVector is the vector of a verified reply. It is immutable.
type knownVector struct {
	ledger.Vector
	position uint64
	// seed is a MAC of the vector.
	seed []byte
	// absentIndexes is that of a wire.ScopedVector.
	absentIndexes []uint32
	isWorthNaming bool
}

func (r *DependencyRoots) findKnownVector(c *credential) *knownVector {
	value, _ := r.knownByScope.Load(c.scopeHash)
	known, _ := value.(*knownVector)
	return known
}

// getNamedPosition returns wire.EnvelopeExtension.KnownPosition. k may be nil.
func (k *knownVector) getNamedPosition() uint64 {
	if k == nil || !k.isWorthNaming {
		return 0
	}
	return k.position
}

// decodeVector takes a body with a ScopedVector, from a reply whose signature is valid.
func (s *Sealed) decodeVector(body *wire.ReplyBody) (_ ledger.Vector, err error) {
	last, scoped := s.session.Roots.findKnownVector(s.credential), body.ScopedVector
	var decoded knownVector
	switch {
	case last != nil && bytes.Equal(last.seed, body.DependencySeed):
		decoded = *last
	case !scoped.IsDelta:
		decoded.absentIndexes, decoded.isWorthNaming = scoped.AbsentIndexes, len(scoped.Indexes) >= minDeltaEntryCount
		decoded.Vector, err = decodeScopedVector(s.credential.listReadableDependencies(s.session.collection), scoped)
	case s.known == nil:
		err = errors.New("reply has changed dependency positions, but the submission names no known position")
	default:
		decoded = *s.known
		decoded.DependencyPositions, err = decoded.applyDelta(scoped)
	}
	// An empty vector, as in a replaced result, is never worth naming, so no delta builds on it.
	isNew := last == nil || body.Position > last.position && (decoded.isWorthNaming || decoded.seed == nil)
	if err == nil && isNew {
		stored := decoded
		stored.position, stored.seed = body.Position, bytes.Clone(body.DependencySeed)
		s.session.Roots.knownByScope.Store(s.credential.scopeHash, &stored)
	}
	return decoded.Vector, err
}

func (k *knownVector) applyDelta(delta *wire.ScopedVector) ([]uint64, error) {
	indexes := make([]uint32, len(delta.Indexes))
	for offset, index := range delta.Indexes {
		absentCount, _ := slices.BinarySearch(k.absentIndexes, index)
		indexes[offset] = index - uint32(absentCount)
	}
	return ledger.ApplyVectorEntries(k.DependencyPositions, indexes, delta.Positions)
}

// selectChangedEntries returns the entries of scoped that the sealer's header lists as changed, or nil if it is self-contained.
func (s *ReplySealer) selectChangedEntries(readable []ledger.CollectionID, scoped *wire.ScopedVector) *wire.ScopedVector {
	if s.header.VectorDelta == nil {
		return nil
	}
	delta := &wire.ScopedVector{IsDelta: true}
	for offset, index := range scoped.Indexes {
		if _, isChanged := slices.BinarySearch(s.header.VectorDelta.Indexes, uint32(s.entryIndexes[readable[index]])); isChanged {
			delta.Indexes, delta.Positions = append(delta.Indexes, index), append(delta.Positions, scoped.Positions[offset])
		}
	}
	return delta
}

// selectScopedVector returns the shortest form of vector that the client of opened can decode.
func (s *ReplySealer) selectScopedVector(opened *Opened, vector *replyVector) *wire.ScopedVector {
	if _, basePosition := s.header.GetVectorBase(); vector.delta != nil && opened.Submission.DecodeKnownPosition() >= basePosition {
		return vector.delta
	}
	return vector.scoped
}
