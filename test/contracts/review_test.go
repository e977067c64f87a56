package contracts

import (
	"errors"
	"fmt"
	"testing"

	"pinegate.example/cordon/client"
)

// testReviewedApproval has b write a credit behind a's review, and then behind a's approval.
func (c consortium) testReviewedApproval(t *testing.T) {
	const source = `PROTECTED_PREFIXES = ["credit/"]`
	a, b := c.openClient(t, "a", 0), c.openClient(t, "b", 0)
	writeCredit := func() uint64 { return submitOperations(t, b, shared, "", client.Add("credit/b", 100)).ID.Position }
	approveAsOf := func(position uint64) (*client.Approval, error) {
		return a.ApproveContract(newContext(t), shared, client.Contract{Name: "credit", Source: []byte(source), ReviewedPosition: &position})
	}
	reviewedPosition := writeCredit()
	writeCredit()
	_, err := approveAsOf(reviewedPosition)
	if refused, _ := errors.AsType[*client.RefusedError](err); refused == nil || refused.Receipt.Reason != client.ReasonConditionFailed {
		t.Fatalf("the approval of an outdated review returned the error %v, expected a refusal", err)
	}
	requireEqual(t, fmt.Sprint(approveContract(t, b, shared, "credit", source).WaitingFor), "[a]")

	approval, err := approveAsOf(writeCredit())
	if err != nil {
		t.Fatal(err)
	}
	requireEqual(t, fmt.Sprint(approval.WaitingFor), "[b]")
	writeCredit()
	requireEqual(t, fmt.Sprint(approveContract(t, b, shared, "credit", source).WaitingFor), "[a]")
	requireEqual(t, approveContract(t, a, shared, "credit", source).Contract.Version, 1)

	// A private collection checks an explicit position too.
	written := submitOperations(t, a, "a", "", client.Add("credit/b", 100)).ID.Position
	for _, position := range []uint64{written - 1, written} {
		approved := client.Contract{Name: "credit", Source: []byte(source), ReviewedPosition: &position}
		approval, err := a.ApproveContract(newContext(t), "a", approved)
		_, isRefused := errors.AsType[*client.RefusedError](err)
		requireEqual(t, isRefused, position < written)
		requireEqual(t, err == nil && approval.Contract.Version == 1, !isRefused)
	}
}
