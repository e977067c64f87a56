package transport

import (
	"testing"

	"pinegate.example/cordon/internal/wire"
)

func TestTrafficCountsForTheBodyBesideEveryOtherField(t *testing.T) {
	message := &wire.Message{
		Collection: 1, Epoch: 1, Fetch: &wire.FetchHeader{}, CreditShare: 1, Body: &wire.Message_Receipts{Receipts: &wire.Receipts{}},
	}
	fields := messageDescriptor.Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.ContainingOneof() == nil && !message.ProtoReflect().Has(field) {
			t.Errorf("the message lacks the field %s", field.Name())
		}
	}
	var table trafficTable
	if table.findEntry(wire.Encode(message)) != &table[fields.ByName("receipts").Number()] {
		t.Error("the message does not count as receipts")
	}
}
