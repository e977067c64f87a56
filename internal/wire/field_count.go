package wire

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ExceedsFieldLimit reports whether encoded, a message of the same type as message, has more than
// limit fields. The fields of nested messages and the elements of packed fields count too. A limit
// bounds the memory of decoding, in which a field of two bytes can take over a hundred.
// Malformed input counts as exceeding the limit, unless it has at most limit bytes.
func ExceedsFieldLimit(message proto.Message, encoded []byte, limit int) bool {
	return len(encoded) > limit && countFields(message.ProtoReflect().Descriptor(), encoded, limit) > limit
}

// countFields stops counting past limit, and returns more than limit if encoded is malformed.
func countFields(descriptor protoreflect.MessageDescriptor, encoded []byte, limit int) (count int) {
	for len(encoded) > 0 && count <= limit {
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return limit + 1
		}
		count++
		if field := descriptor.Fields().ByNumber(number); field != nil && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagLength:])
			if field.Message() != nil {
				count += countFields(field.Message(), content, limit)
			} else if field.IsList() && len(content) > 0 {
				elementCount, isTerminated := countPackedElements(field.Kind(), content)
				// The generated decoders read an unterminated element past the end of its field,
				// and would then find other fields than those that are counted here.
				if !isTerminated {
					return limit + 1
				}
				count += elementCount - 1
			}
		}
		encoded = encoded[length:]
	}
	return count
}

// countPackedElements counts the elements in the nonempty content of a repeated scalar field.
func countPackedElements(kind protoreflect.Kind, content []byte) (elementCount int, isTerminated bool) {
	const varintContinuationBit = 0x80
	switch kind {
	case protoreflect.BytesKind, protoreflect.StringKind:
		return 1, true
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return len(content) / 8, len(content)%8 == 0
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return len(content) / 4, len(content)%4 == 0
	default:
		for _, value := range content {
			if value < varintContinuationBit {
				elementCount++
			}
		}
		return elementCount, content[len(content)-1] < varintContinuationBit
	}
}
