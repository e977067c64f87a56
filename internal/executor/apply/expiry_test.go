package apply

import (
	"testing"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// The members' executors may know different slots of an unbound call, and must write the same to their own.
func TestExtensionOfOutcomeIsIndependentOfOtherSlots(t *testing.T) {
	const writeAllowance = 1000
	buildOutcome := func(byteCount int) *wire.Value {
		outcome := &wire.Outcome{WrittenValues: [][]byte{make([]byte, byteCount)}}
		return &wire.Value{Exists: true, Position: 1, Data: wire.AppendEncoded(records.AppendExpiry(nil, 1), outcome)}
	}
	for name, otherValue := range map[string]*wire.Value{"unknown": nil, "above the allowance": buildOutcome(writeAllowance)} {
		run := &Run{Block: &plan.Block{Header: &ledger.Header{}}}
		section := &sectionRun{
			Section: &plan.Section{IsCross: true, Keys: []plan.Key{{Name: []byte("own")}, {Name: []byte("other"), Shard: 1}}},
			values:  []*wire.Value{buildOutcome(1), otherValue},
		}
		isComplete := run.extendOutcomes(section, &plan.Transaction{
			Opened: &submission.Opened{Submission: &ledger.Submission{}}, Position: 2, CheckedCopySlots: []int32{1}, WriteAllowance: writeAllowance,
		})
		if expirySeconds, _ := records.CutExpiry(section.values[0].Data); expirySeconds <= 1 || isComplete != (otherValue == nil) {
			t.Errorf("other slot %s: the own outcome expires at %d s, expected later than 1 s, and isComplete is %t", name, expirySeconds, isComplete)
		}
	}
}
