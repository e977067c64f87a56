package transfers

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/gateway"
	"pinegate.example/cordon/test/harness"
)

// BenchmarkTransfer reports the median time from a shipment to its settlement through each interface, and the rate of concurrent ones.
func BenchmarkTransfer(b *testing.B) {
	c := startConsortium(b, 2)
	process := gateway.StartProcess(b, c.GetClientProfilePath("distributor", 0), filepath.Join(b.TempDir(), "token"))
	shipWithSDK := func(lot string) string {
		_, messages, err := c.clients["distributor"].SubmitAndDeliver(b.Context(), buildShipment(upstream, "resale", lot))
		return string(require.Value(messages, err)[0].Status)
	}
	for name, shipLot := range map[string]func(string) string{
		"sdk":     shipWithSDK,
		"gateway": func(lot string) string { return postShipment(b, process, lot, upstream, "resale", lot) },
		"command": func(lot string) string {
			return harness.RunCommand(b, c.addProfile("distributor", "contract", "call", upstream, "lots", "ship", fmt.Sprintf(`{"lot":%q,"channel":"resale"}`, lot), "--json")...)
		},
	} {
		for _, byteCount := range []int{10, 100_000} {
			durations := make([]time.Duration, 9)
			for index := range durations {
				lot := fmt.Sprintf("{%s-%d-%d}", name, byteCount, index)
				c.produceLots(b, upstream, strings.Repeat("v", byteCount), lot)
				startedAt := time.Now()
				output := shipLot(lot)
				if durations[index] = time.Since(startedAt); !strings.Contains(output, "accepted") {
					b.Fatalf("%s: got %.300s, expected an accepted message", name, output)
				}
			}
			slices.Sort(durations)
			b.ReportMetric(durations[len(durations)/2].Seconds()*1000, fmt.Sprintf("%s-%dB-ms", name, byteCount))
		}
	}

	const lotCount = 4000
	measureRate := func(name, prefix string, handleLot func(string), finish func()) {
		var workers errgroup.Group
		workers.SetLimit(1000)
		startedAt := time.Now()
		for index := range lotCount {
			workers.Go(func() error {
				handleLot(fmt.Sprintf("{%s%d}", prefix, index))
				return nil
			})
		}
		require.NoError(b, workers.Wait())
		finish()
		b.ReportMetric(lotCount/time.Since(startedAt).Seconds(), name+"/s")
	}
	for _, prefix := range []string{"sdk", "relay"} {
		measureRate("plain-calls", prefix, func(lot string) { c.produceLots(b, upstream, 1, lot) }, func() {})
	}
	measureRate("sdk-transfers", "sdk", func(lot string) {
		if status := shipWithSDK(lot); status != string(client.MessageAccepted) {
			b.Errorf("lot %s is %s", lot, status)
		}
	}, func() {})
	harness.StartCommand(b, nil, c.addProfile("distributor", "relay")...)
	measureRate("relayed-transfers", "relay", func(lot string) {
		requireApplied(b)(c.clients["maker"].Submit(b.Context(), buildShipment(upstream, "resale", lot)))
	}, func() {
		harness.WaitUntil(b, func() error {
			for message, err := range c.clients["maker"].ListOpenMessages(b.Context(), upstream) {
				return fmt.Errorf("message %+v is open, with the error %w", message, err)
			}
			return nil
		})
	})
}
