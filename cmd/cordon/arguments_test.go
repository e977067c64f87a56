package main

import (
	"testing"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/submission/submissiontest"
)

func TestArgumentsAreParsedExactlyOrRejected(t *testing.T) {
	t.Setenv(clientcli.ProfileVariable, submissiontest.StartCluster(t).WriteProfile())
	runTransactionSteps(t, []transactionStep{
		{"put maker a 105", "", 0, ""},
		{"add maker a -0030 --min 0100", "", 3, "out_of_bounds"},
		{"add maker a 4 --max 0109", "", 0, "109\n"},
		{"add maker a 1 --min 0x10", "", 1, "decimal"},
		{"scan maker --limit 0b1 --timeout 1ms", "", 1, "decimal"},
		{"tx maker transfer a 5 b min=0", "", 1, "looks like an option"},
		{"tx maker copy a from=all b", "", 1, "looks like an option"},
		{"copy maker a b from=all", "", 1, "looks like an option"},
		{"tx maker transfer a 5 b, add c 1", "", 1, "looks like a separator"},
		{"tx maker transfer a 5 b ,add c 1", "", 1, "looks like a separator"},
		{"tx maker transfer a 5 b,add c 1", "", 1, "looks like a separator"},
		{"tx maker add a 1 min=0 min=500", "", 1, "min is repeated"},
		{"add maker a 1 --json --idempotency-key \xff", "", 1, "not UTF-8"},
		{"add maker a 1 --idempotency-key=", "", 1, "the value is empty"},
		{"add maker a 1 --receipt=", "", 1, "the value is empty"},
		{"add maker a 1 --profile=", "", 1, "the value is empty"},
		{"get maker a --at=", "", 1, "the value is empty"},
		{"scan maker --via= --timeout 1ms", "", 1, "the value is empty"},
		{"tx maker --file -", `[{"op":"require-absent","key":"k","from":""}]`, 1, "from is empty"},
		{"add maker a 1 --min 0 --min 500", "", 1, "the flag is repeated"},
		{"add maker a 1 --dir trial", "", 1, "--dir needs --as"},
		{"scan maker --dir trial", "", 1, "--dir needs --as"},
		{"scan maker --limit 0 --timeout 1ms", "", 1, "expected a positive integer"},
		{"get maker a --at 1 --idempotency-key k", "", 1, "--at excludes"},
		{"contract call maker stock --file -", "receive", 1, "expected a contract, a function"},
		{"contract approve maker - --name stock", "", 4, "the source is empty"},
		{"contract approve maker - --name stock", "\ufeff\r\n", 4, "the source is empty"},
		{"contract retire maker Stock", "", 4, "name"},
		{"tx maker get a from=", "", 1, "from is empty"},
		{"tx maker transfer a 1 site=basel b,c", "", 0, "107\n1\n1\n"},
	})
}
