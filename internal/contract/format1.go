package contract

import (
	"errors"

	"github.com/planetscale/vtprotobuf/protohelpers"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	transactionApprovalField = 3
	transactionFenceField    = 5
	lastFormat1ApprovalField = 2
)

// ParseFormat1 is Parse for a block of format 1, whose transactions have no limit on nested fields.
func ParseFormat1(encoded []byte) (*Transaction, error) {
	t, err := parseTransaction(encoded, dropLaterApprovalFields(encoded))
	if err == nil && (t.UsesMessages || t.HasPurge || t.QueriesContracts) {
		return nil, errors.New("format 1 has no messages, purges or queries of contracts")
	}
	return t, err
}

// dropLaterApprovalFields removes a fence and the fields of an approval that format 1 skipped as unknown, whatever
// their wire type.
func dropLaterApprovalFields(encoded []byte) []byte {
	return mapFields(encoded, func(number protowire.Number, field []byte) []byte {
		if number == transactionFenceField {
			return nil
		}
		tag, value := cutVarint(field)
		wireType := protowire.Type(tag & 7)
		if number != transactionApprovalField || wireType != protowire.BytesType {
			return field
		}
		_, approval := cutVarint(value)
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
// It delimits and numbers fields as the generated decoders do, which accept more than protowire.
func mapFields(message []byte, convert func(number protowire.Number, field []byte) []byte) (converted []byte) {
	for {
		length, err := protohelpers.Skip(message)
		if err != nil || length > len(message) {
			return append(converted, message...)
		}
		tag, _ := cutVarint(message)
		converted, message = append(converted, convert(protowire.Number(tag>>3), message[:length])...), message[length:]
	}
}

// cutVarint requires that encoded begins with a complete varint. It drops the bits above 64.
func cutVarint(encoded []byte) (value uint64, rest []byte) {
	for index := 0; ; index++ {
		if value |= uint64(encoded[index]&0x7f) << (7 * index); encoded[index] < 0x80 {
			return value, encoded[index+1:]
		}
	}
}
