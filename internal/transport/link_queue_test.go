package transport

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func TestFragmentsKeepBulkAndRegularMessagesIntactAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := ledger.ClusterID{Company: 1}
		link := NewMemoryLink(cluster.Orderer(0), cluster.Orderer(1))
		expected, actual := map[bool][][]byte{}, map[bool][][]byte{}
		transferBytes := func(byteCount int) {
			messages, _, err := link.TransferBytes(make([]byte, byteCount))
			if err != nil {
				t.Fatal(err)
			}
			for _, encoded := range messages {
				message, err := decodeMessage(ledger.RoleOrderer, ledger.RoleOrderer, encoded)
				if err != nil {
					t.Fatal(err)
				}
				actual[isBulk(message)] = append(actual[isBulk(message)], encoded)
			}
		}
		for index := range rapid.IntRange(0, 100).Draw(t, "messageCount") {
			content := bytes.Repeat([]byte{byte(index)}, rapid.IntRange(0, 300).Draw(t, "size"))
			message := &wire.Message{Body: &wire.Message_Submission{Submission: content}}
			if rapid.Bool().Draw(t, "isBulk") {
				message.Body = &wire.Message_Batches{Batches: &wire.Batches{Digests: content}}
			}
			if err := link.QueueMessage(message); err != nil {
				t.Fatal(err)
			}
			expected[isBulk(message)] = append(expected[isBulk(message)], wire.Encode(message))
			transferBytes(rapid.IntRange(0, 200).Draw(t, "transferredBytes"))
		}
		transferBytes(1 << 16)
		for kind, messages := range expected {
			if !slices.EqualFunc(actual[kind], messages, bytes.Equal) {
				t.Fatalf("the messages with isBulk = %t differ", kind)
			}
		}
	})
}
