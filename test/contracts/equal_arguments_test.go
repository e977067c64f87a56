package contracts

import (
	"encoding/json"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
)

const spellingSource = `
def pay_keys(args): return [write("spelled/" + args["to"])]
def pay(ctx, args):
    payment_count = (ctx.get_json("spelled/" + args["to"]) or 0) + 1
    ctx.put_json("spelled/" + args["to"], payment_count)
    return payment_count
`

func (c consortium) testRetryWithEqualJSONGetsFirstReceipt(t *testing.T) {
	a := c.openClient(t, "a", 0)
	approveContract(t, a, "a", "spelling", spellingSource)
	buildPayment := func(arguments string) client.Transaction {
		return client.Transaction{
			Collection: "a", IdempotencyKey: "spelling", Operations: []client.Operation{client.Call("spelling", "pay", json.RawMessage(arguments))},
		}
	}
	payment := buildPayment(`{"to":"Z\u00fcrich\/1","amount":1.50}`)
	equalPayment, otherPayment := buildPayment(`{"to":"Zürich/1","amount":1.5}`), buildPayment(`{"to":"Zürich/1","amount":15.0}`)
	first := require.Value(a.Submit(newContext(t), payment))
	for _, retry := range []client.Transaction{payment, equalPayment} {
		receipt := require.Value(a.Submit(newContext(t), retry))
		requireEqual(t, receipt.ID.String(), first.ID.String())
		requireEqual(t, string(receipt.Values[0].Data), "1")
		evidence := require.Value(a.VerifyProof(receipt.BuildProof(client.Disclosure{Request: true})))
		requireEqual(t, a.IsProofOf(evidence, payment) && a.IsProofOf(evidence, equalPayment), true)
		requireEqual(t, a.IsProofOf(evidence, otherPayment), false)
	}
	requireEqual(t, require.Value(a.Submit(newContext(t), otherPayment)).Reason, client.ReasonIdempotencyKeyReused)
}
