package transport_test

import (
	"testing"

	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
)

func TestClientLearnsOfLargeTransferInEitherDirection(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	for _, test := range []struct{ uploadBytes, downloadBytes int }{{1, 1}, {1 << 20, 1}, {1, 1 << 20}} {
		orderer, profile := startNode(t, consortium, maker.Orderer(0)), consortium.BuildClientProfile(t, maker.Company)
		client, err := transport.DialOrderer(t.Context(), profile, consortium.GetDirectory(orderer.id), orderer.id)
		requireNoError(t, err)
		requireNoError(t, client.Send(buildSubmission(consortium.Shared, make([]byte, test.uploadBytes))))
		orderer.expectEvent(linkUpEvent)
		orderer.sendMessages(orderer.expectEvent(messageEvent).peer, buildSubmission(consortium.Shared, make([]byte, test.downloadBytes)))
		answer, err := client.Receive()
		requireNoError(t, err)
		isLarge := test.uploadBytes != test.downloadBytes
		if len(answer.GetSubmission()) != test.downloadBytes || client.GetLastTransferTime().IsZero() == isLarge {
			t.Errorf("%+v: received a %T, with the last transfer at %v", test, answer.Body, client.GetLastTransferTime())
		}
		requireNoError(t, client.Close())
		orderer.stop()
	}
}
