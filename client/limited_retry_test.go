package client

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// The second version refuses the call for good, and the third would run it on a key that the client may not write.
func TestRetryGetsFinalRefusalAfterUpgradeHasLeftItsPrefixes(t *testing.T) {
	for _, format := range []ledger.Format{ledger.Format3, ledger.CurrentFormat} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			runLedger(t, format, func(t *testing.T, l *simulatedLedger) {
				for shard := range ledgerShardCount {
					l.installPayer(0)
					spec := provision.ClientSpec{Name: "limited", Writable: []string{"a:" + findKeyOnShard("account", 0)}}
					limited, call := l.openProfile(spec), newPaymentCall(findKeyOnShard(fmt.Sprint("key", shard), 1), "")
					l.requireApplied(limited, newPaymentCall("", ""))
					l.installSource("def other_keys(args): return []\ndef other(ctx, args): pass\n")
					first := require.Value(limited.Submit(t.Context(), call))
					l.installSource(fmt.Sprintf("def pay_keys(note): return [write(%q)]\ndef pay(ctx, note): pass\n", findKeyOnShard("foreign", shard)))
					for _, c := range []*Client{limited, l.openProfile(spec)} {
						if retry := l.submitPayment(c, call); first.Status != StatusRefused || retry.Err != nil || retry.Receipt.ID.Position != first.ID.Position {
							t.Errorf("shard %d: the call is %s, and its retry has the receipt %+v and the error %v", shard, first.Status, retry.Receipt, retry.Err)
						}
					}
				}
			})
		})
	}
}
