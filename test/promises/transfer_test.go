package promises

import (
	"context"
	"fmt"
	"maps"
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
// It also counts each step of each message, whose amount is unique.
const transferSource = `
def add(ctx, name, amount):
    ctx.put_json("transfers/" + name, (ctx.get_json("transfers/" + name) or 0) + amount)
def count_step(ctx, step, amount): add(ctx, "%d/%s" % (amount, step), 1)
def declare_step(step, amount): return write("transfers/%d/%s" % (amount, step))
def pay_keys(amount): return [write("transfers/sent"), declare_step("sent", amount), send("transfers", str(amount))]
def pay(ctx, amount):
    add(ctx, "sent", amount)
    count_step(ctx, "sent", amount)
    ctx.send("transfers", str(amount), amount)
def receive_keys(message): return [write("transfers/received"), declare_step("received", message["data"])]
def receive(ctx, message):
    add(ctx, "received", message["data"])
    count_step(ctx, "received", message["data"])
    if message["data"] % 3 == 0:
        refuse("a multiple of 3")
def get_verdict_step(verdict): return "accepted" if verdict["accepted"] else "rejected"
def settle_keys(verdict): return [write("transfers/refunded"), declare_step(get_verdict_step(verdict), verdict["data"])]
def settle(ctx, verdict):
    add(ctx, "refunded", 0 if verdict["accepted"] else verdict["data"])
    count_step(ctx, get_verdict_step(verdict), verdict["data"])
on_message(receive)
on_verdict(settle)
`

// payment is one transaction that sends amount, and what its calls returned.
type payment struct {
	amount   int64
	statuses []client.Status
	// verdicts holds each final status of its message.
	verdicts []client.MessageStatus
}

// isOutsideModel selects the writes that checkTransfers and applicationRecord check.
func isOutsideModel(each item) bool {
	return slices.ContainsFunc(each.Writes, func(write record) bool {
		return strings.HasPrefix(write.Key, transferName) || strings.HasPrefix(write.Key, applicationName)
	})
}

// startTransfers sends amounts both ways, and abandons many deliveries to two relays. The result stops that and calls checkTransfers.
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

	var senders, relays sync.WaitGroup
	var payments [2][]payment
	relaying, stopRelays := context.WithCancel(t.Context())
	sending, stopSenders := context.WithCancel(relaying)
	for index, collection := range transferEnds {
		relays.Go(func() { sender.Relay(relaying, func(client.Message, error) {}) })
		senders.Go(func() {
			for random := rand.New(rand.NewPCG(seed, uint64(2000+index))); sending.Err() == nil; sleepUntilCanceled(sending, 500*time.Millisecond) {
				amount := random.Int64N(1<<20)<<16 + int64(2*len(payments[index])+index)
				payments[index] = append(payments[index], submitPayment(sending, sender, random, collection, amount))
			}
		})
	}
	return func() []violation {
		defer relays.Wait()
		defer stopRelays()
		stopSenders()
		senders.Wait()
		// A payment with an unknown outcome may still execute.
		ctx, cancel := context.WithTimeout(t.Context(), finalTimeout)
		defer cancel()
		for ; ; time.Sleep(time.Second) {
			counters, err := fetchTransferCounters(t.Context(), sender)
			if err == nil {
				err = checkTransfers(payments, counters)
			}
			if err == nil {
				return nil
			} else if ctx.Err() != nil {
				return []violation{{promiseTransfer, err.Error()}}
			}
		}
	}
}

// submitPayment repeats half of the transactions with their idempotency key, whatever the first outcome is.
func submitPayment(ctx context.Context, sender *client.Client, random *rand.Rand, collection string, amount int64) payment {
	submitted := payment{amount: amount}
	transaction := client.Transaction{Collection: collection, Operations: []client.Operation{client.Call(transferName, "pay", amount)}}
	callCount := 1 + random.IntN(2)
	if callCount > 1 {
		transaction.IdempotencyKey = fmt.Sprint("payment-", amount)
	}
	for range callCount {
		ctx, cancel := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(drawElement(random, 5*maxShortTimeout, callTimeout)))))
		receipt, messages, err := sender.SubmitAndDeliver(ctx, transaction)
		if cancel(); receipt != nil {
			err = nil // It concerns only the delivery.
		}
		submitted.statuses = append(submitted.statuses, client.Result{Receipt: receipt, Err: err}.GetStatus())
		for _, message := range messages {
			if message.Status != client.MessagePending {
				submitted.verdicts = append(submitted.verdicts, message.Status)
			}
		}
	}
	return submitted
}

// fetchTransferCounters returns the contract's records at each end, by the names in transferSource.
func fetchTransferCounters(ctx context.Context, reader *client.Client) (counters [2]map[string]int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, finalTimeout)
	defer cancel()
	for index, collection := range transferEnds {
		counters[index] = map[string]int64{}
		for each, err := range reader.Scan(ctx, client.Query{Collection: collection}, transferName+"/") {
			if err == nil {
				counters[index][strings.TrimPrefix(each.Key, transferName+"/")], err = strconv.ParseInt(string(each.Data), 10, 64)
			}
			if err != nil {
				return counters, err
			}
		}
	}
	return counters, nil
}

// checkTransfers requires that each payment has either taken each of its steps once, or none, in agreement with its calls.
func checkTransfers(payments [2][]payment, counters [2]map[string]int64) error {
	expected := [2]map[string]int64{{}, {}}
	for index, source := range expected {
		for _, each := range payments[index] {
			formatName := func(step any) string { return fmt.Sprint(each.amount, "/", step) }
			mayHaveApplied := slices.Contains(each.statuses, client.StatusUnknown) && counters[index][formatName("sent")] > 0
			if slices.Contains(each.statuses, client.StatusRefused) {
				return fmt.Errorf("the payment %+v of %s was refused", each, transferEnds[index])
			} else if !slices.Contains(each.statuses, client.StatusApplied) && !mayHaveApplied {
				continue
			}
			verdict := client.MessageAccepted
			if each.amount%3 == 0 {
				verdict = client.MessageRejected
				source["refunded"] += each.amount
			} else {
				expected[1-index][formatName("received")] = 1
				expected[1-index]["received"] += each.amount
			}
			source[formatName("sent")], source[formatName(verdict)] = 1, 1
			source["sent"] += each.amount
			if slices.ContainsFunc(each.verdicts, func(reported client.MessageStatus) bool { return reported != verdict }) {
				return fmt.Errorf("the payment %+v of %s should be %s", each, transferEnds[index], verdict)
			}
		}
	}
	for index, actual := range counters {
		for _, name := range slices.Concat(slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected[index]))) {
			if actual[name] != expected[index][name] {
				return fmt.Errorf("%s has %s = %d, expected %d", transferEnds[index], name, actual[name], expected[index][name])
			}
		}
		if actual["received"] == 0 {
			return fmt.Errorf("%s has accepted no message", transferEnds[index])
		}
	}
	return nil
}
