package client

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// submitForged sends encoded as a modified client would, with the statement that it holds a claim.
func (l *simulatedLedger) submitForged(c *Client, encoded []byte) *Receipt {
	forged := &call{
		ctx: l.t.Context(), owner: c, target: c.engine.getCatalog().collections["a"], transaction: require.Value(contract.Parse(encoded)), keyClaimedAt: time.Now(),
	}
	return require.Value(forged.waitForResult())
}

// encodeWithKey returns transaction, whose calls name version and declare only a write of key.
func encodeWithKey(c *Client, transaction Transaction, version uint64, key string) []byte {
	body := require.Value(buildBody(c.engine.getCatalog().collections["a"], transaction))
	for call := range listCalls(body) {
		call.Version, call.Keys, call.Written = version, [][]byte{[]byte(key)}, []bool{true}
	}
	return wire.Encode(body)
}

func isProofOf(c *Client, receipt *Receipt, disclosure Disclosure, transaction Transaction) bool {
	return c.IsProofOf(require.Value(c.VerifyProof(receipt.BuildProof(disclosure))), transaction)
}

func TestAppliedTransactionHasNoProofOfRefusal(t *testing.T) {
	runInEachOwnershipState(t, func(t *testing.T, l *simulatedLedger) {
		l.installPayer(0)
		c, falseKey := l.openClient(), findKeyOnShard("other", 1)
		declareFalseKey := func(payment Transaction) []byte { return encodeWithKey(c, payment, 1, falseKey) }
		appendField := func(field ...byte) func(Transaction) []byte {
			return func(payment Transaction) []byte { return slices.Concat(field, declareFalseKey(payment)) }
		}
		for _, test := range []struct {
			payment  Transaction
			forge    func(Transaction) []byte
			expected Reason
		}{
			{newPaymentCall("false keys", ""), declareFalseKey, ReasonContractFailed},
			{newPaymentCall("future version", ""), func(p Transaction) []byte { return encodeWithKey(c, p, 9, falseKey) }, "contract_not_found"},
			{newPaymentCall("fence", ""), func(p Transaction) []byte {
				l.submitForged(c, wire.Encode(&wire.Transaction{IdempotencyKey: []byte(p.IdempotencyKey), FenceShard: new(uint32(1))}))
				return declareFalseKey(p)
			}, ReasonIdempotencyKeyReused},
			{newPayment("repeated field", 0), appendField(1<<3|2, 0), ReasonIdempotencyKeyReused},
			{newPayment("unknown field", 0), appendField(13<<3, 0), ReasonIdempotencyKeyReused},
		} {
			payment := test.payment
			payment.IdempotencyKey = findKeyOnShard(payment.IdempotencyKey, 0)
			applied, complete := l.requireApplied(c, payment), Disclosure{Request: true, Result: true}
			refusal := l.submitForged(c, test.forge(payment))
			if refusal.Reason != test.expected || !isProofOf(c, applied, complete, payment) {
				t.Fatalf("%s: the forgery has the reason %q, expected %q after a proven payment", payment.IdempotencyKey, refusal.Reason, test.expected)
			}
			if refusal.reply.Result.Provisional {
				if _, err := c.VerifyProof(refusal.BuildProof(complete)); err == nil {
					t.Errorf("%s: the provisional refusal has a proof", payment.IdempotencyKey)
				}
				continue
			}
			disclosures := []Disclosure{complete}
			if c.engine.getCatalog().collections["a"].getFormat() >= ledger.Format3 {
				// A second proof could show the refusal at the same position.
				disclosures = append(disclosures, Disclosure{Request: true, Position: true})
			}
			for _, disclosure := range disclosures {
				shown := require.Value(submission.VerifyProof(c.engine.directory, refusal.BuildProof(disclosure)))
				if shown.Transaction != nil || shown.ClientKey != nil || !shown.IsRequestWithheld {
					t.Errorf("%s: the proof %+v of the forged refusal shows the request", payment.IdempotencyKey, disclosure)
				}
			}
		}
	})
}

// The second refusal is the limit of what a proof shows: it holds for the contract version that its request names.
func TestRefusalAfterConfirmedKeysHasProof(t *testing.T) {
	runLedger(t, ledger.Format3, func(t *testing.T, l *simulatedLedger) {
		l.installPayer(0)
		c, applied, guarded := l.openClient(), newPaymentCall(findKeyOnShard("applied", 0), ""), newPaymentCall("guarded", "")
		guarded.Operations = append(guarded.Operations, RequireExists("absent"))
		complete := Disclosure{Request: true, Result: true}
		if refusal := l.submitPayment(c, guarded).Receipt; refusal.Reason != ReasonConditionFailed || !isProofOf(c, refusal, complete, guarded) {
			t.Errorf("the refusal %q after the call has no proof", refusal.Reason)
		}
		l.requireApplied(c, applied)
		movedKey := findKeyOnShard("account", 1)
		source := "def pay_keys(args): return [write('" + movedKey + "')]\ndef pay(ctx, args): refuse('closed')\n"
		require.Value(c.ApproveContract(t.Context(), "a", Contract{Name: "payer", Source: []byte(source)}))
		if refusal := l.submitForged(c, encodeWithKey(c, applied, 2, movedKey)); refusal.Reason != ReasonContractRefused || !isProofOf(c, refusal, complete, applied) {
			t.Errorf("the refusal %q by version 2 has no proof", refusal.Reason)
		}
	})
}
