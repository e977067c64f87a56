package contract

import "google.golang.org/protobuf/encoding/protowire"

const (
	transactionApprovalField = 3
	lastFormat1ApprovalField = 2
)

// ParseFormat1 is Parse for a block of format 1, whose transactions have no limit on nested fields.
func ParseFormat1(encoded []byte) (*Transaction, error) {
	return parseTransaction(encoded, dropLaterApprovalFields(encoded))
}

// dropLaterApprovalFields removes the fields of an approval that format 1 skipped as unknown, whatever their wire type.
func dropLaterApprovalFields(encoded []byte) []byte {
	return mapFields(encoded, func(number protowire.Number, field []byte) []byte {
		_, wireType, tagLength := protowire.ConsumeTag(field)
		if number != transactionApprovalField || wireType != protowire.BytesType {
			return field
		}
		approval, _ := protowire.ConsumeBytes(field[tagLength:])
		approval = mapFields(approval, func(number protowire.Number, field []byte) []byte {
			if number > lastFormat1ApprovalField {
				return nil
			}
			return field
		})
		return protowire.AppendBytes(protowire.AppendTag(nil, number, wireType), approval)
	})
}

// mapFields replaces each field of message by the result of convert. It keeps a remainder that does not parse.
func mapFields(message []byte, convert func(number protowire.Number, field []byte) []byte) (converted []byte) {
	for {
		number, _, length := protowire.ConsumeField(message)
		if length < 0 {
			return append(converted, message...)
		}
		converted, message = append(converted, convert(number, message[:length])...), message[length:]
	}
}
