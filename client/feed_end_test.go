package client

import (
	"context"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func TestFeedDoesNotCompleteAtLostPosition(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		const lostPosition, horizon = 7, 1 << 50
		cluster.SetQueryHandler(func(*wire.Query) *wire.QueryPage { return &wire.QueryPage{Horizon: horizon, ResumePosition: horizon} })
		cluster.Intercept = func(opened *submission.Opened) wire.Reason {
			if opened.Transactions[0].Query.GetPosition() == lostPosition {
				return wire.Reason_REASON_POSITION_LOST
			}
			return wire.Reason_REASON_UNSPECIFIED
		}
		for _, test := range []struct {
			after, until uint64
			expected     Reason
		}{
			{0, lostPosition - 1, ""}, {0, horizon, ""}, {0, lostPosition, ReasonPositionLost},
			{lostPosition, lostPosition, ReasonPositionLost}, {lostPosition, 1, ReasonPositionLost},
		} {
			selection := Query{Collection: "maker", At: &test.until}
			_, pageErr := cluster.client.GetChangePage(t.Context(), selection, "", test.after)
			var watchErr error
			for _, watchErr = range cluster.client.Watch(t.Context(), selection, "", test.after) {
				t.Log(watchErr)
			}
			if getQueryReason(pageErr) != test.expected || getQueryReason(watchErr) != test.expected {
				t.Errorf("%+v has the errors %v and %v", test, pageErr, watchErr)
			}
		}
	})
}

func TestIdleFeedReportsItsLastProgress(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		const interval = 2 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), maxNoticeWait/2)
		defer cancel()
		reader, writer := l.openClient(), l.openClient()
		reported := make(chan uint64)
		go func() {
			var position uint64
			for change, err := range reader.Watch(ctx, Query{Collection: "a", ProgressInterval: interval}, "unwritten/", 0) {
				if err == nil {
					position = change.ID.Position
				}
			}
			reported <- position
		}()
		time.Sleep(2 * interval)
		l.requireApplied(writer, newPayment("", 0))
		time.Sleep(interval / 4)
		last := l.requireApplied(writer, newPayment("", 0)).ID.Position
		if position := <-reported; position < last {
			t.Errorf("the feed has reported position %d, expected at least %d", position, last)
		}
	})
}
