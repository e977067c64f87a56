package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

func TestPageTimeoutStartsAtTheLastBudgetShortage(t *testing.T) {
	const shortageDuration, pageTimeout = time.Minute, 15 * time.Second
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		c.Intercept = func(*submission.Opened) wire.Reason { return wire.Reason_REASON_RESULT_TOO_LARGE }
		defer time.AfterFunc(shortageDuration, func() { c.setDown(true, 0, 1, 2, 3) }).Stop()
		// The first timeout falls into a period of rejections.
		rejectAll := submissiontest.RejectWith(wire.RejectionReason_REJECTION_REASON_OVERLOADED)
		defer time.AfterFunc(pageTimeout-4*time.Second, func() { c.SetBehavior(rejectAll) }).Stop()
		defer time.AfterFunc(pageTimeout+time.Second, func() { c.SetBehavior(submissiontest.AnswerCorrectly) }).Stop()
		startedAt := time.Now()
		_, err := c.client.GetChangePage(t.Context(), Query{Collection: "maker", PageTimeout: pageTimeout}, "", 0)
		elapsed := time.Since(startedAt)
		if !errors.Is(err, context.DeadlineExceeded) || elapsed < shortageDuration || elapsed > shortageDuration+pageTimeout {
			t.Errorf("the query ended after %s with %v, expected a timeout once the ledger is silent", elapsed, err)
		}
		if failure, _ := errors.AsType[*QueryError](err); failure.Reason != ReasonNoReply || !errors.Is(err, ErrUnreachable) {
			t.Errorf("the error is %q, expected the unreachable orderers as its cause, and not the earlier shortage", err)
		}
	})
}
