package operations

import (
	"os"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const tallySource = `PROTECTED_PREFIXES = ["old/tally"]

def increment_keys(args):
    return [write("old/tally")]

def increment(ctx, args):
    count = (ctx.get_json("old/tally") or 0) + 1
    ctx.put_json("old/tally", count)
    return count
`

// oldWrites have idempotency keys, so each repetition prints the first one's receipt.
var oldWrites = []string{
	"put " + fullCollection + " old/price 12 --idempotency-key price-1",
	"put " + fullCollection + " old/price 13 --idempotency-key price-2",
	"contract call " + pairCollection + " tally increment {} --idempotency-key tally-1",
	"add maker old/basel 100 --idempotency-key stock-1",
	"transfer maker old/basel 5 old/lyon old/porto old/turin --idempotency-key shipment-1",
}

var oldReads = []string{
	"scan maker old/",
	"scan " + pairCollection + " old/",
	"scan " + fullCollection + " --at 20 --limit 50",
	"history " + fullCollection + " old/price",
	"outcome maker shipment-1",
	"contract list " + pairCollection,
}

// writeOldData writes with the previous release. The returned function requires that this release still reads the same.
func (u *upgrade) writeOldData() (checkOldData func()) {
	makerFlags, makerDirectory := u.getClientFlags("maker"), u.GetCompanyDirectory("maker")
	sourcePath, receiptPath, keysPath := u.getPath("tally.star"), u.getPath("receipt.json"), u.getPath("receipt-keys.json")
	require.NoError(u.t, os.WriteFile(sourcePath, []byte(tallySource), 0o600))
	for _, company := range []string{"maker", "supplier"} {
		u.runProgram(u.oldProgram, "contract approve %s %s %s", pairCollection, sourcePath, u.getClientFlags(company))
	}
	for _, command := range oldWrites {
		u.runProgram(u.oldProgram, "%s %s", command, makerFlags)
	}
	u.runProgram(u.oldProgram, "put %s proven 7 --receipt %s %s", fullCollection, receiptPath, makerFlags)
	keys := u.runProgram(u.oldProgram, "receipt keys --profile %s", u.GetClientProfilePath("maker", 0))
	require.NoError(u.t, os.WriteFile(keysPath, []byte(keys), 0o600))
	revokedPath, revocationPath := u.getPath("revoked.json"), u.getPath("revocation.json")
	u.runProgram(u.oldProgram, "client issue --name revoked --output %s --dir %s", revokedPath, makerDirectory)
	u.runProgram(u.oldProgram, "client revoke --name revoked --output %s --dir %s", revocationPath, makerDirectory)
	u.runProgram(u.oldProgram, "client submit-revocation %s %s", revocationPath, makerFlags)

	firstOutputs := map[string]string{}
	checkOldData = func() {
		u.t.Helper()
		for _, command := range slices.Concat(oldReads, oldWrites) {
			output := u.runProgram(u.newProgram, "%s --json %s", command, makerFlags)
			if expected, isKnown := firstOutputs[command]; output == "" || isKnown && output != expected {
				u.t.Fatalf("cordon %s printed %q, expected %q", command, output, expected)
			}
			firstOutputs[command] = output
		}
		if output := u.runProgram(u.newProgram, "receipt verify %s --keys %s", receiptPath, keysPath); !strings.Contains(output, `"key":"proven"`) {
			u.t.Fatalf("the verified receipt is %q, expected the put of proven", output)
		}
		u.expectError("unauthorized", u.newProgram, "get maker old/basel --profile %s --timeout %s", revokedPath, harness.Timeout)
	}
	checkOldData()
	return checkOldData
}
