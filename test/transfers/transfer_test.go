package transfers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/gateway"
	"pinegate.example/cordon/test/harness"
)

func TestTransferBetweenCollections(t *testing.T) {
	c := startConsortium(t, 2)
	t.Run("SDK", c.testSDK)
	t.Run("command", c.testCommand)
	t.Run("gateway and two signers", c.testGatewayAndTwoSigners)
	t.Run("removed channel", c.testRemovedChannelLosesNothing)
	t.Run("misplaced channel", c.testMisplacedChannelIsNotApproved)
	// The deployment's methods fail t, so the faults run in no subtest.
	c.testLotsAreConservedUnderFaults(t)
}

func (c *consortium) testSDK(t *testing.T) {
	c.produceLots(t, upstream, 5, "sdk-1", "sdk-2")
	shipment := buildShipment(upstream, "resale", "sdk-1", "sdk-2")
	shipment.IdempotencyKey = "sdk"
	for range 2 {
		_, messages, err := c.clients["distributor"].SubmitAndDeliver(newContext(t), shipment)
		require.NoError(t, err)
		requireEqual(t, fmt.Sprintln(len(messages), messages[0].Status, messages[1].Name, messages[1].Status), "2 accepted sdk-2 accepted\n")
		requireEqual(t, c.describeLot(t, "sdk-1"), "gone here absent")
	}
	// The hospital has no access to the destination.
	receipt, messages, err := c.clients["hospital"].SubmitAndDeliver(newContext(t), buildShipment(downstream, "resale", "sdk-1"))
	require.NoError(t, err)
	requireEqual(t, messages[0].Status, client.MessageSent)
	requireEqual(t, harness.RunCommand(t, c.addProfile("hospital", "channel", "pending", downstream)...), messages[0].ID+" resale sdk-1\n")
	requireEqual(t, require.Value(c.clients["distributor"].DeliverMessages(newContext(t), receipt))[0].Status, client.MessageAccepted)
	requireEqual(t, c.describeLot(t, "sdk-1"), "here gone absent")
	requireEqual(t, harness.RunCommand(t, c.addProfile("hospital", "channel", "pending", downstream)...), "")
}

func (c *consortium) testCommand(t *testing.T) {
	c.produceLots(t, upstream, 5, "command", "twin")
	c.produceLots(t, everyone, 7, "twin")
	shipLot := func(lot, channel string, flags ...string) string {
		arguments := c.addProfile("distributor", "contract", "call", upstream, "lots", "ship", fmt.Sprintf(`{"lot":%q,"channel":%q}`, lot, channel), "--idempotency-key", lot)
		command := harness.StartCommand(t, nil, append(arguments, flags...)...)
		return fmt.Sprintln(command.WaitForExit(), command.GetStandardError())
	}
	requireContains(t, shipLot("command", "resale", "--timeout", "90s"), "<nil>", "message resale command accepted")
	requireEqual(t, c.describeLot(t, "command"), "gone here absent")

	harness.WaitUntil(t, func() error {
		if output := shipLot("twin", "pool", "--timeout", "1s"); !strings.Contains(output, "waits for the relay of maker") || !strings.Contains(output, "exit status 5") {
			return errors.New(output)
		}
		return nil
	})
	requireEqual(t, c.describeLot(t, "twin"), "in_transit absent here")
	// The relay starts with a profile that cannot deliver the message, and must load its replacement.
	profilePath := filepath.Join(t.TempDir(), "relay.json")
	harness.ReplaceFile(t, profilePath, c.GetClientProfilePath("hospital", 0))
	relay := harness.StartCommand(t, nil, "relay", "--profile", profilePath)
	relay.WaitForStandardError("relaying")
	harness.ReplaceFile(t, profilePath, c.GetClientProfilePath("maker", 0))
	requireContains(t, shipLot("twin", "pool", "--timeout", "90s"), "exit status 7", "a lot with that number is already here")
	requireEqual(t, c.describeLot(t, "twin"), "here absent here")
	relay.SignalGroup(syscall.SIGTERM)
	relay.WaitForSuccess()
}

func (c *consortium) testGatewayAndTwoSigners(t *testing.T) {
	c.produceLots(t, upstream, 5, "http", "pooled")
	process := gateway.StartProcess(t, c.GetClientProfilePath("distributor", 0), filepath.Join(t.TempDir(), "token"), "--timeout", "1s")
	waitForResponse := func(lot, channel string, parts ...string) {
		t.Helper()
		harness.WaitUntil(t, func() error {
			response := postShipment(t, process, "http-"+lot, upstream, channel, lot)
			if slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(response, part) }) {
				return errors.New(response)
			}
			return nil
		})
	}
	waitForResponse("http", "resale", "200 OK", `"status":"accepted"`)
	waitForResponse("pooled", "pool", "504 Gateway", "message_pending", `"waiting_for":["maker"]`)
	requireEqual(t, c.describeLot(t, "pooled"), "in_transit absent absent")
	harness.StartCommand(t, nil, c.addProfile("maker", "relay")...)
	waitForResponse("pooled", "pool", "200 OK", `"status":"accepted"`)
	requireEqual(t, c.describeLot(t, "pooled"), "gone absent here")
	waitForResponse("twin", "pool", "409 Conflict", "message_rejected", "already here")
}

// postShipment returns the status line and the body of the response.
func postShipment(t testing.TB, process *gateway.Process, idempotencyKey, collection, channel, lot string) string {
	body := fmt.Sprintf(`[{"op":"call","key":"lots","function":"ship","arguments":{"lot":%q,"channel":%q}}]`, lot, channel)
	request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodPost, process.URL+"/v1/collections/"+collection+"/transactions", strings.NewReader(body)))
	request.Header = http.Header{"Authorization": {"Bearer " + process.Token}, "Idempotency-Key": {idempotencyKey}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.Status + " " + string(require.Value(io.ReadAll(response.Body)))
}

func (c *consortium) testRemovedChannelLosesNothing(t *testing.T) {
	c.produceLots(t, upstream, 5, "late")
	withoutChannel, _, _ := strings.Cut(c.sources[downstream], "\nchannel(")
	c.installContract(t, downstream, withoutChannel)
	receipt, messages, err := c.clients["distributor"].SubmitAndDeliver(newContext(t), buildShipment(upstream, "resale", "late"))
	requireContains(t, fmt.Sprint(err), "is pending", "channel")
	requireEqual(t, messages[0].Status, client.MessagePending)

	// A version without the handler closes the channel.
	c.installContract(t, downstream, strings.Replace(c.sources[downstream], "on_message(receive)", "", 1))
	requireEqual(t, require.Value(c.clients["distributor"].DeliverMessages(newContext(t), receipt))[0].Status, client.MessageRejected)
	c.installContract(t, downstream, c.sources[downstream])
	requireEqual(t, require.Value(c.clients["distributor"].DeliverMessages(newContext(t), receipt))[0].Status, client.MessageRejected)
	requireEqual(t, c.describeLot(t, "late"), "here absent absent")
}

func (c *consortium) testMisplacedChannelIsNotApproved(t *testing.T) {
	_, err := c.clients["distributor"].ApproveContract(newContext(t), "distributor", client.Contract{Name: "lots", Source: []byte(c.sources[downstream])})
	requireContains(t, fmt.Sprint(err), "created for another collection")
}

// testLotsAreConservedUnderFaults moves lots back and forth on both channels. Most deliveries are abandoned at a random step,
// and relays and nodes are killed.
func (c *consortium) testLotsAreConservedUnderFaults(t *testing.T) {
	var lots []string
	for index := range 12 {
		lots = append(lots, fmt.Sprint("moving-", index))
	}
	c.produceLots(t, upstream, 5, lots...)
	ctx, stopShipping := context.WithCancel(t.Context())
	var shippers sync.WaitGroup
	defer shippers.Wait()
	defer stopShipping()
	var shipmentCount atomic.Int64
	for index, lot := range lots {
		shippers.Go(func() { c.shipUntilStopped(ctx, t, lot, index%2, &shipmentCount) })
	}
	startRelay := func(company string) *harness.Command {
		return harness.StartCommand(t, nil, c.addProfile(company, "relay")...)
	}
	for _, name := range []string{"distributor-s0-executor0", "distributor-s1-orderer0", "hospital-s1-executor2", "maker-s0-orderer1", "maker-s1-executor1"} {
		relays, expectedCount := []*harness.Command{startRelay("distributor"), startRelay("distributor"), startRelay("maker")}, shipmentCount.Load()+int64(len(lots))
		c.KillNodes(c.FindNode(name))
		harness.WaitUntil(t, func() error {
			if count := shipmentCount.Load(); count < expectedCount {
				return fmt.Errorf("%d shipments, expected %d; a relay's log: %s", count, expectedCount, relays[0].GetStandardError())
			}
			return nil
		})
		for _, relay := range relays {
			relay.SignalGroup(syscall.SIGKILL)
		}
		c.StartNodes(c.FindNode(name))
	}
	stopShipping()
	shippers.Wait()

	startRelay("distributor")
	startRelay("maker")
	for _, collection := range []string{upstream, downstream, everyone} {
		harness.WaitUntil(t, func() error {
			for message, err := range c.clients["distributor"].ListOpenMessages(newContext(t), collection) {
				return fmt.Errorf("got %+v and the error %w, expected no open message", message, err)
			}
			return nil
		})
	}
	requireEqual(t, c.checkHistories(t, lots), int(shipmentCount.Load()))
	c.CheckLogs()
}

// shipUntilStopped does not know where the lot is, so most of its shipments are refused.
func (c *consortium) shipUntilStopped(ctx context.Context, t *testing.T, lot string, channelIndex int, shipmentCount *atomic.Int64) {
	channel, ends := []string{"resale", "pool"}[channelIndex], []string{upstream, []string{downstream, everyone}[channelIndex]}
	for attempt := 0; ctx.Err() == nil; attempt++ {
		startedAt := time.Now()
		receipt, err := c.clients["distributor"].Submit(newContext(t), buildShipment(ends[attempt%2], channel, lot))
		if err != nil {
			t.Error(err)
			return
		}
		if receipt.Status == client.StatusApplied {
			shipmentCount.Add(1)
		}
		// A delivery takes four round trips.
		deliveryCtx, cancel := context.WithTimeout(ctx, rand.N(5*time.Since(startedAt)))
		_, _ = c.clients["distributor"].DeliverMessages(deliveryCtx, receipt)
		<-deliveryCtx.Done()
		cancel()
	}
}

// checkHistories requires that each lot is in exactly one collection, and has arrived or returned once
// for each of its shipments. It reads at another member than the one that delivered. It returns the number of shipments.
func (c *consortium) checkHistories(t *testing.T, lots []string) (shipmentCount int) {
	counts, latest := map[[2]string]int{}, map[string][]string{}
	for collection, reader := range map[string]string{upstream: "maker", downstream: "hospital", everyone: "hospital"} {
		statuses, position := map[string]string{}, require.Value(c.clients[reader].GetPosition(newContext(t), collection))
		for change, err := range c.clients[reader].Watch(newContext(t), client.Query{Collection: collection, At: &position}, "held/moving-", 0) {
			require.NoError(t, err)
			for _, write := range change.Writes {
				statuses[write.Key] = decodeStatus(write.Value)
				counts[[2]string{write.Key, statuses[write.Key]}]++
			}
		}
		for key, status := range statuses {
			if status != "gone" {
				latest[key] = append(latest[key], status)
			}
		}
	}
	for _, lot := range lots {
		key := "held/" + lot
		requireEqual(t, fmt.Sprint(lot, latest[key]), lot+"[here]")
		requireEqual(t, counts[[2]string{key, "here"}], 1+counts[[2]string{key, "in_transit"}])
		shipmentCount += counts[[2]string{key, "in_transit"}]
	}
	return shipmentCount
}
