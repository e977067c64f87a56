package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const (
	promiseTransfer = "exactly-once transfer"
	// transferName is that of the client, the contract, the channel and the prefix of the keys.
	transferName = "transfers"
)

var transferEnds = [2]string{"a+b", "a+c"}

// transferSource adds up the amounts at each step, so a message that is lost or repeated shows in the totals.
const transferSource = `
def add(ctx, name, amount):
    ctx.put_json("transfers/" + name, (ctx.get_json("transfers/" + name) or 0) + amount)
def pay_keys(amount): return [write("transfers/sent"), send("transfers", str(amount))]
def pay(ctx, amount):
    add(ctx, "sent", amount)
    ctx.send("transfers", str(amount), amount)
def receive_keys(message): return [write("transfers/received")]
def receive(ctx, message):
    add(ctx, "received", message["data"])
    if message["data"] % 3 == 0:
        refuse("a multiple of 3")
def settle_keys(verdict): return [write("transfers/refunded")]
def settle(ctx, verdict): add(ctx, "refunded", 0 if verdict["accepted"] else verdict["data"])
on_message(receive)
on_verdict(settle)
`

// isTransferItem selects what the model does not know.
func isTransferItem(each item) bool {
	return slices.ContainsFunc(each.Writes, func(write record) bool { return strings.HasPrefix(write.Key, transferName) })
}

// startTransfers sends amounts both ways, and abandons many deliveries to a relay. The result stops that and checks the totals.
func startTransfers(t *testing.T, d *harness.Deployment, l layout, seed uint64) func() []violation {
	profilePath := getScratchPath(d, "transfers.json")
	harness.RunCommand(t, "client", "issue", "--dir", d.GetCompanyDirectory("a"), "--name", transferName, "--output", profilePath)
	sender := harness.OpenClient(t, profilePath)
	lines := require.Value(sender.CreateChannel(transferName,
		client.ChannelEnd{Collection: transferEnds[0], Contract: transferName}, client.ChannelEnd{Collection: transferEnds[1], Contract: transferName}))
	for index, collection := range transferEnds {
		for _, member := range l.Members[collection] {
			approver := harness.OpenClient(t, d.GetClientProfilePath(member, 0))
			require.Value(approver.ApproveContract(t.Context(), collection, client.Contract{Name: transferName, Source: []byte(transferSource + lines[index])}))
			approver.Close()
		}
	}

	var senders, relay sync.WaitGroup
	relaying, stopRelay := context.WithCancel(t.Context())
	sending, stopSenders := context.WithCancel(relaying)
	relay.Go(func() { sender.Relay(relaying, func(client.Message, error) {}) })
	for index, collection := range transferEnds {
		senders.Go(func() {
			for random := rand.New(rand.NewPCG(seed, uint64(2000+index))); sending.Err() == nil; sleepUntilCanceled(sending, 500*time.Millisecond) {
				ctx, cancel := context.WithTimeout(sending, time.Duration(random.Int64N(int64(drawElement(random, 5*maxShortTimeout, callTimeout)))))
				operation := client.Call(transferName, "pay", random.Int64N(1<<32))
				_, _, _ = sender.SubmitAndDeliver(ctx, client.Transaction{Collection: collection, Operations: []client.Operation{operation}})
				cancel()
			}
		})
	}
	return func() []violation {
		defer relay.Wait()
		defer stopRelay()
		stopSenders()
		senders.Wait()
		// A payment with an unknown outcome may still execute.
		ctx, cancel := context.WithTimeout(t.Context(), finalTimeout)
		defer cancel()
		for ; ; time.Sleep(time.Second) {
			if err := checkTransferTotals(t.Context(), sender); err == nil {
				return nil
			} else if ctx.Err() != nil {
				return []violation{{promiseTransfer, err.Error()}}
			}
		}
	}
}

func checkTransferTotals(ctx context.Context, reader *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, finalTimeout)
	defer cancel()
	var totals [2]struct{ sent, refunded, received int }
	for index, collection := range transferEnds {
		snapshot, err := reader.GetAt(ctx, client.Query{Collection: collection}, "transfers/sent", "transfers/refunded", "transfers/received")
		if err != nil {
			return err
		}
		for valueIndex, total := range []*int{&totals[index].sent, &totals[index].refunded, &totals[index].received} {
			*total, _ = strconv.Atoi(string(snapshot.Values[valueIndex].Data)) // An absent total is zero.
		}
	}
	for index, source := range totals {
		if received := totals[1-index].received; received == 0 || source.sent != source.refunded+received {
			return fmt.Errorf("the totals of %s are %+v", transferEnds, totals)
		}
	}
	return nil
}
