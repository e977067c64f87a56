package client

import (
	"errors"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// One upgrade adds a channel and sends on it. The maker's client has cached the version before that.
func TestClientWithOutdatedCacheChecksTheRouteOfAVerdict(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		s.rejectLots()
		maker, signer := s.companyClients[makerID], s.companyClients[signerID]
		lines := require.Value(maker.CreateChannel("return", ChannelEnd{sourceName, "lots"}, ChannelEnd{"maker", "lots"}))
		s.shipLot("bad earlier")
		cache := &require.Value(maker.findTarget(sourceName)).contracts.snapshot
		outdated := cache.Load()
		s.installContract(sourceName, strings.NewReplacer(
			settleKeysHeader, settleKeysHeader+`send("return", verdict["name"]), `,
			settleHeader, settleHeader+"    ctx.send(\"return\", verdict[\"name\"], verdict[\"data\"])\n    return\n",
		).Replace(s.lotsSource+s.lines[sourceName]+lines[0]))
		s.closeCollection(sourceName, s.members[sourceName]...)
		for message, err := range signer.ListOpenMessages(s.newContext(time.Minute), sourceName) {
			require.NoError(s.t, err)
			_, _ = signer.DeliverMessage(s.newContext(time.Minute), message) // The destination rejects it, and the signer's copy applies no verdict.
		}
		verdictCount := 0
		for verdict, err := range signer.ExportVerdicts(s.t.Context(), sourceName, time.Minute) {
			require.NoError(s.t, err)
			verdictCount++
			cache.Store(outdated)
			if message, err := maker.ImportVerdict(s.newContext(time.Minute), verdict); !errors.Is(err, ErrRouteInDoubt) {
				s.t.Errorf("the import has the status %s and the error %v, expected ErrRouteInDoubt", message.Status, err)
			}
		}
		if verdictCount != 1 {
			s.t.Errorf("the export has %d verdicts, expected 1", verdictCount)
		}
	}, "maker")
}
