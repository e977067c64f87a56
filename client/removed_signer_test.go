package client

import (
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// shipLotAsSigner is shipLot with a shipment by the signer's client.
func (s *supplyChain) shipLotAsSigner(lot string) *Receipt {
	s.callSource("produce", lot)
	arguments := map[string]any{"lot": lot, "channel": "resale"}
	return s.requireApplied(s.companyClients[signerID], Transaction{Collection: sourceName, Operations: []Operation{Call("lots", "ship", arguments)}})
}

// queryAttestation reports whether one query of the signer gets an attestation of the message of shipment.
func (s *supplyChain) queryAttestation(shipment *Receipt) bool {
	c, sent := s.companyClients[signerID], shipment.Events[0].parseSentMessage()
	key := channel.FormatOutboxKey(sent.Address, sent.Name)
	shard := uint32(ledger.ComputeShard(key, c.engine.directory.ShardCount))
	return len(require.Value(c.readMessagePage(s.newContext(time.Minute), require.Value(c.findTarget(s.newContext(time.Minute), sourceName)), shard, [][]byte{key}))) > 0
}

// The other members may lack the block of the signer's last query, so only a marker from an earlier block permits an attestation.
func TestSourceRefundsWhatItsRemovedSignerCannotHaveAttested(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 1, func(s *supplyChain) {
		accepted := s.shipLot("accepted")
		s.requireDelivery(accepted, MessageAccepted, nil)
		marked := s.shipLot("marked")
		if s.queryAttestation(marked) || !s.queryAttestation(marked) {
			s.t.Error("expected an attestation from the second query alone")
		}
		s.shipLotAsSigner("own")
		unmarked := s.shipLot("unmarked")
		s.shipLot("relayed")
		s.removeSigner(sourceName)
		for range 2 { // The second round finds the refund of the first.
			for receipt, expected := range map[*Receipt]MessageStatus{accepted: MessageSettled, marked: MessageSent, unmarked: MessageRejected} {
				if messages, err := s.companyClients[carrierID].DeliverMessages(s.newContext(time.Minute), receipt); err != nil || messages[0].Status != expected {
					s.t.Errorf("the message is %+v with the error %v, expected %s", messages[0], err, expected)
				}
			}
		}
		s.companyClients[makerID].Relay(s.newContext(5*time.Second), func(_ Message, err error) { require.NoError(s.t, err) })
		for lot, expected := range map[string]string{"marked": "in_transit absent", "own": "in_transit absent", "unmarked": "here absent", "relayed": "here absent"} {
			s.requireLot(makerID, lot, expected)
		}
	})
}

// The maker's relay follows the source for its own channel, and has skipped the signer's message.
func TestRunningRelayRefundsSkippedMessageAfterRemoval(t *testing.T) {
	const upstreamName = "maker"
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		maker := s.companyClients[makerID]
		lines := require.Value(maker.CreateChannel("return", ChannelEnd{sourceName, "lots"}, ChannelEnd{upstreamName, "lots"}))
		s.members[upstreamName] = s.members[sourceName][:1]
		s.installContract(upstreamName, s.lotsSource+lines[1])
		s.installContract(sourceName, s.lotsSource+s.lines[sourceName]+lines[0])
		s.shipLot("lot")
		var group sync.WaitGroup
		ctx := s.newContext(2 * channelSearchInterval)
		group.Go(func() { maker.Relay(ctx, func(Message, error) {}) })
		time.Sleep(time.Second)
		s.removeSigner(sourceName)
		group.Wait()
		s.requireLot(makerID, "lot", "here absent")
	}, upstreamName)
}

// A removal installs no version, so no call refreshes the maker's cached contracts.
func TestLongRunningClientReportsRefundAfterRemoval(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		shipment := s.shipLot("lot")
		stale := require.Value(s.companyClients[makerID].findTarget(t.Context(), sourceName)).contracts.snapshot.Load()
		s.removeSigner(sourceName)
		require.Value(s.companyClients[carrierID].DeliverMessages(s.newContext(time.Minute), shipment))
		// The fixture has replaced the client, whose connections do not survive the update.
		maker := s.companyClients[makerID]
		require.Value(maker.findTarget(t.Context(), sourceName)).contracts.snapshot.Store(stale)
		if messages := require.Value(maker.DeliverMessages(s.newContext(time.Minute), shipment)); messages[0].Status != MessageRejected {
			s.t.Errorf("the message is %s, expected rejected", messages[0].Status)
		}
	})
}
