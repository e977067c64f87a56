package sessionkeys

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/crypto/thresholddh"
	"pinegate.example/cordon/internal/wire"
)

// ownValues holds a valid encapsulation and this executor's partial values of it. It is immutable.
type ownValues struct {
	encapsulation seal.Encapsulation
	base          *thresholddh.Base
	// partials is by sharing index.
	partials []*thresholddh.Partial
}

// computeOwnValues returns nil if encapsulation is invalid.
func computeOwnValues(key *Key, encapsulation seal.Encapsulation) *ownValues {
	base := thresholddh.ParseBase(encapsulation)
	if base == nil {
		return nil
	}
	own := &ownValues{encapsulation: encapsulation, base: base}
	for _, share := range key.Shares {
		own.partials = append(own.partials, share.ComputePartial(base))
	}
	return own
}

// buildValues returns the message with the values in list, which has 1 to maxListLength elements.
func (s sharing) buildValues(list []*ownValues, needsProof bool) *wire.Message {
	id := s.getShare().GetSharingID()
	values := &wire.PartialValues{KeyEpoch: s.key.KeyEpoch, SharingId: id[:]}
	bases, partials := make([]*thresholddh.Base, len(list)), make([]*thresholddh.Partial, len(list))
	for index, own := range list {
		bases[index], partials[index] = own.base, own.partials[s.index]
		values.Encapsulations = append(values.Encapsulations, own.encapsulation[:]...)
		values.Values = append(values.Values, partials[index].Encoded[:]...)
	}
	if needsProof {
		values.Proof = s.getShare().Prove(bases, partials)
	}
	return s.wrapMessage(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_PartialValues{PartialValues: values}})
}

func (s sharing) buildRequest(height uint64, list []seal.Encapsulation) *wire.Message {
	id := s.getShare().GetSharingID()
	request := &wire.PartialRequest{KeyEpoch: s.key.KeyEpoch, SharingId: id[:], Height: height}
	for _, encapsulation := range list {
		request.Encapsulations = append(request.Encapsulations, encapsulation[:]...)
	}
	return s.wrapMessage(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_PartialRequest{PartialRequest: request}})
}

func (s sharing) wrapMessage(message *wire.ExecutorMessage) *wire.Message {
	return &wire.Message{Collection: uint64(s.key.Collection), Body: &wire.Message_Executor{Executor: message}}
}

// splitPoints copies the complete points of concatenated.
func splitPoints(concatenated []byte) [][thresholddh.PointSize]byte {
	points := make([][thresholddh.PointSize]byte, len(concatenated)/thresholddh.PointSize)
	for index := range points {
		copy(points[index][:], concatenated[index*thresholddh.PointSize:])
	}
	return points
}

func parseEncapsulations(concatenated []byte) ([]seal.Encapsulation, error) {
	size := len(concatenated)
	if size == 0 || size%seal.EncapsulationSize != 0 || size > maxListLength*seal.EncapsulationSize {
		return nil, fmt.Errorf("a list of %d bytes is not one of 1 to %d encapsulations", size, maxListLength)
	}
	return splitPoints(concatenated), nil
}

func listValid(list []*ownValues) []*ownValues {
	return slices.DeleteFunc(slices.Clone(list), func(own *ownValues) bool { return own == nil })
}
