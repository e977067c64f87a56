package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

func TestUnknownOutcomeNeverHasStatusOfUnsentTransaction(t *testing.T) {
	getStatus := func(reason client.Reason, cause error) int {
		result := client.Result{Err: &client.UnknownError{Reason: reason, Cause: cause}}
		return explainOutcome(result, &transactionOutcome{Outcome: clientjson.ConvertResult(result, "")}, "").Status
	}
	for _, entry := range causeCodes {
		for _, reason := range []client.Reason{client.ReasonNoReply, client.ReasonUnauthorized, client.ReasonContractUpgraded, client.ReasonHistoryPruned} {
			switch status := getStatus(reason, fmt.Errorf("step: %w", entry.cause)); status {
			case http.StatusForbidden, http.StatusUnprocessableEntity, http.StatusInternalServerError, http.StatusGatewayTimeout:
			default:
				t.Errorf("an unknown outcome with %s and %q has the status %d", reason, entry.cause, status)
			}
		}
	}
	if status := getStatus(client.ReasonUnauthorized, client.ErrInvalid); status != http.StatusForbidden {
		t.Errorf("a forbidden call of a removed function has the status %d, expected 403", status)
	}
	if status := getStatus(client.ReasonContractUpgraded, client.ErrNotADependency); status != http.StatusInternalServerError {
		t.Errorf("a call that needs a newer profile has the status %d, expected 500", status)
	}
}

func TestAfterIgnoresOnlyPositionsThatCannotBeReadStale(t *testing.T) {
	for _, test := range []struct {
		failure                            client.QueryError
		isIgnoredFirst, isIgnoredInBracket bool
	}{
		{client.QueryError{Reason: client.ReasonHistoryPruned, Cause: &client.PrunedError{}}, true, true},
		{client.QueryError{Reason: client.ReasonDependencyClosed}, true, true},
		{client.QueryError{Reason: client.ReasonDependencyPending}, false, true},
		{client.QueryError{Reason: client.ReasonUnauthorized}, false, true},
		{client.QueryError{Cause: client.ErrNotADependency}, false, true},
		{client.QueryError{Reason: client.ReasonDependencyClosed, Cause: context.DeadlineExceeded}, false, false},
		{client.QueryError{Reason: client.ReasonMinimumNotReached, Cause: context.DeadlineExceeded}, false, false},
		{client.QueryError{Cause: client.ErrPositionNotReached}, false, false},
	} {
		if canIgnorePositionError(&test.failure, false) != test.isIgnoredFirst || canIgnorePositionError(&test.failure, true) != test.isIgnoredInBracket {
			t.Errorf("%v is not ignored as in %+v", &test.failure, test)
		}
	}
}

func TestFeedThatCannotStartGetsErrorStatus(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	cluster.SetQueryHandler(func(*wire.Query) *wire.QueryPage { return &wire.QueryPage{Horizon: 1, ResumePosition: 1} })
	cluster.Intercept = func(opened *submission.Opened) wire.Reason {
		if opened.Transactions[0].Query.GetFeed() != nil {
			return wire.Reason_REASON_UNAUTHORIZED
		}
		return wire.Reason_REASON_UNSPECIFIED
	}
	options := Options{ProfilePath: cluster.WriteProfile(), TokenPath: filepath.Join(t.TempDir(), "token"), Timeout: 5 * time.Minute}
	g := require.Value(openGateway(t.Context(), options))
	t.Cleanup(g.closeClient)
	for prefix, expected := range map[string]int{"forbidden/": http.StatusForbidden, strings.Repeat("k", 2000): http.StatusBadRequest} {
		recorder := httptest.NewRecorder()
		g.buildOwnerHandler().ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/v1/collections/all/feed?prefix="+prefix, nil))
		if recorder.Code != expected {
			t.Errorf("the feed of the prefix %.20q has the status %d, expected %d", prefix, recorder.Code, expected)
		}
	}
}
