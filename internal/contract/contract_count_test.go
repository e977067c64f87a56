package contract

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/wire"
)

func requireApplied(t *testing.T, result *wire.Result) {
	t.Helper()
	if result.Verdict != wire.Verdict_VERDICT_APPLIED {
		t.Fatalf("%v: %s", result.Reason, result.Message)
	}
}

func TestRetiredContractsDoNotCount(t *testing.T) {
	c := newTestChain()
	for index := range MaxContractCount {
		requireApplied(t, c.install(fmt.Sprint("a", index), "#"))
		requireApplied(t, c.install(fmt.Sprint("a", index), ""))
	}
	c.env.TimestampNs += int64(VersionRetention + time.Second)
	for index := range MaxContractCount {
		requireApplied(t, c.install(fmt.Sprint("b", index), "#"))
	}
	requirePrefix(t, c.approve(1, "a0", "#").Message, "the collection already has 64 contracts")
	requireApplied(t, c.install("b0", ""))
	requireApplied(t, c.install("a0", "#"))
	if r := c.env.Registry; r.installed["a0"].version != 3 || len(r.manifest.Contracts[1].Versions) != 1 {
		t.Errorf("got the entries %v, expected version 3 of a0, and only the retirement of a1", r.manifest.Contracts[:2])
	}
}

func TestProposalsOfOneMemberDoNotBlockAnother(t *testing.T) {
	c := newTestChain()
	for index := range MaxContractCount {
		requireApplied(t, c.approve(1, fmt.Sprint("a", index), "#"))
	}
	requireApplied(t, c.approve(2, "b", "#"))
	requirePrefix(t, c.approve(1, "b", "#").Message, "the collection already has 64 contracts")
}
