package byzantine

import (
	"bytes"
	"math/rand/v2"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"pinegate.example/cordon/internal/wire"
)

// repeatedFieldCount is how many empty fields MutateDeeply appends to an encoded message.
const repeatedFieldCount = 1 << 16

// encodedTypes holds the message type of each bytes field that is an encoded message.
var encodedTypes = map[protoreflect.FullName]proto.Message{
	"cordon.v1.Message.submission":         &wire.Submission{},
	"cordon.v1.Submission.envelope":        &wire.Envelope{},
	"cordon.v1.Batch.submissions":          &wire.Submission{},
	"cordon.v1.Batches.batches":            &wire.Batch{},
	"cordon.v1.Proposal.header":            &wire.Header{},
	"cordon.v1.Proposal.batches":           &wire.Batch{},
	"cordon.v1.Proposal.availability":      &wire.Availability{},
	"cordon.v1.Availability.summaries":     &wire.BatchSummary{},
	"cordon.v1.LaneReport.summaries":       &wire.BatchSummary{},
	"cordon.v1.LaneReport.early_summaries": &wire.BatchSummary{},
	"cordon.v1.Block.header":               &wire.Header{},
	"cordon.v1.Block.batches":              &wire.Batch{},
	"cordon.v1.Delivery.header":            &wire.Header{},
	"cordon.v1.Delivery.shard_batches":     &wire.Batch{},
	"cordon.v1.Delivery.cross_batches":     &wire.Batch{},
	"cordon.v1.Release.statement":          &wire.Statement{},
	"cordon.v1.Release.body":               &wire.Bundle{},
	"cordon.v1.StableCheckpoint.statement": &wire.Statement{},
	"cordon.v1.SliceValues.values":         &wire.ValueList{},
	"cordon.v1.RecordPage.fragments":       &wire.BlockRecord{},
	"cordon.v1.BlockRecord.header":         &wire.Header{},
}

// MutateDeeply changes one random field of message at any depth, also inside a
// bytes field that is an encoded message. It modifies no byte slice.
func MutateDeeply(random *rand.Rand, message proto.Message) {
	reflected := message.ProtoReflect()
	var nestedFields []protoreflect.FieldDescriptor
	for index, fields := 0, reflected.Descriptor().Fields(); index < fields.Len(); index++ {
		if field := fields.Get(index); reflected.Has(field) && (field.Message() != nil || encodedTypes[field.FullName()] != nil) {
			nestedFields = append(nestedFields, field)
		}
	}
	isWrapper := reflected.Descriptor().Oneofs().Len() > 0
	if len(nestedFields) == 0 || random.IntN(3) == 0 && (!isWrapper || random.IntN(8) == 0) {
		mutateMessage(random, message)
		return
	}
	field := drawElement(random, nestedFields...)
	if value := reflected.Get(field); field.IsList() {
		index := random.IntN(value.List().Len())
		value.List().Set(index, mutateNested(random, field, value.List().Get(index)))
	} else {
		reflected.Set(field, mutateNested(random, field, value))
	}
}

func mutateNested(random *rand.Rand, field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
	if field.Message() != nil {
		MutateDeeply(random, value.Message().Interface())
		return value
	}
	decoded := encodedTypes[field.FullName()].ProtoReflect().New()
	if random.IntN(32) == 0 {
		// An empty field takes two bytes encoded, and up to a hundred decoded.
		fields := decoded.Descriptor().Fields()
		emptyField := protowire.AppendBytes(protowire.AppendTag(nil, fields.Get(random.IntN(fields.Len())).Number(), protowire.BytesType), nil)
		return protoreflect.ValueOf(append(bytes.Clone(value.Bytes()), bytes.Repeat(emptyField, repeatedFieldCount)...))
	}
	_ = proto.Unmarshal(value.Bytes(), decoded.Interface()) // What decodes is mutated.
	MutateDeeply(random, decoded.Interface())
	return protoreflect.ValueOf(wire.Encode(decoded.Interface().(wire.Marshaler)))
}
