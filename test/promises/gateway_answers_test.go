package promises

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/gateway"
)

func startMockGateway(t *testing.T, handler http.HandlerFunc) *session {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return &session{gateway: &gateway.Process{URL: server.URL}, credential: &credential{}}
}

func TestAbortedHistoryKeepsItsLastVersion(t *testing.T) {
	s := startMockGateway(t, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(writer, `{"id":"all:9"}`+"\n"+`{"id":"all:7"`)
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	})
	q := &query{Kind: queryHistory, Collection: "all", IsStream: true}
	if require.ErrorIs(t, s.readHTTPStream(t.Context(), q), client.ErrHistoryPruned); len(q.Items) != 2 || q.Items[1].Position != 7 {
		t.Errorf("the items are %+v, expected the positions 9 and 7", q.Items)
	}
}

func TestPrunedReceiptFromGatewayIsUnknownOutcome(t *testing.T) {
	s := startMockGateway(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusUnprocessableEntity)
		_, _ = fmt.Fprint(writer, `{"code":"receipt_pruned","outcome":{"status":"unknown","reason":"history_pruned"}}`)
	})
	a := attempt{call: &call{Request: &request{Collection: "all"}}, session: s}
	if a.postTransaction(t.Context()); a.Status != client.StatusUnknown || a.Reason != client.ReasonHistoryPruned {
		t.Errorf("the outcome is %s with the reason %q, expected unknown and history_pruned", a.Status, a.Reason)
	}
}

func TestOutcomeFromGatewayMustMatchItsHTTPStatus(t *testing.T) {
	for _, test := range []struct {
		httpStatus   int
		status       client.Status
		isDocumented bool
	}{
		{http.StatusForbidden, client.StatusUnknown, true}, {http.StatusForbidden, client.StatusNotSent, true},
		{http.StatusInternalServerError, client.StatusUnknown, true}, {http.StatusInternalServerError, client.StatusApplied, false},
		{http.StatusBadRequest, client.StatusUnknown, false}, {http.StatusBadGateway, client.StatusNotSent, false},
	} {
		s := startMockGateway(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(test.httpStatus)
			_, _ = fmt.Fprintf(writer, `{"outcome":{"status":%q}}`, test.status)
		})
		a := attempt{call: &call{Request: &request{Collection: "all"}}, session: s}
		if a.postTransaction(t.Context()); a.Status != test.status || (a.UndocumentedAnswer == "") != test.isDocumented {
			t.Errorf("the outcome is %s with the complaint %q, expected %+v", a.Status, a.UndocumentedAnswer, test)
		}
	}
}
