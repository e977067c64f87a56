package gateway

import (
	"context"
	_ "embed"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/client/attachment"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
)

//go:embed openapi.yaml
var specification []byte

const (
	specificationPath = "/v1/openapi.yaml"
	collectionPath    = "/v1/collections/{collection}"
)

type route struct {
	method, path string
	// parameters lists the query parameters. One that ends in "..." may be repeated.
	parameters   []string
	maxBodyBytes int64
	// handle returns an error only if it has not responded. Of a method other than GET, an
	// error means that nothing was sent to the ledger, unless it is a problem with an Outcome.
	handle func(*exchange) error
}

var routes = []route{
	{http.MethodGet, specificationPath, nil, 0, (*exchange).sendSpecification},
	{http.MethodGet, "/v1/collections", nil, 0, (*exchange).listCollections},
	{http.MethodPost, collectionPath + "/transactions", []string{"disclose", "allow_stale", "after..."}, clientjson.MaxOperationsBytes, (*exchange).postTransaction},
	{http.MethodGet, collectionPath + "/outcome", []string{"idempotency_key"}, 0, (*exchange).getOutcome},
	{http.MethodGet, collectionPath + "/record", []string{"key", "at", "via", "allow_stale"}, 0, (*exchange).getRecord},
	{http.MethodPut, collectionPath + "/record", []string{"key", "disclose"}, ledger.MaxValueBytes, (*exchange).putRecord},
	{http.MethodDelete, collectionPath + "/record", []string{"key", "disclose"}, 0, (*exchange).deleteRecord},
	{http.MethodGet, filePath, []string{"key", "at", "via", "allow_stale"}, 0, (*exchange).getFile},
	{http.MethodPut, filePath, []string{"key"}, attachment.MaxBytes, (*exchange).putFile},
	{http.MethodDelete, filePath, []string{"key"}, 0, (*exchange).deleteFile},
	{http.MethodPost, loadsPath, loadParameters, maxLoadBytes, (*exchange).postLoad},
	{http.MethodGet, collectionPath + "/values", []string{"key...", "at", "via", "allow_stale"}, 0, (*exchange).getValues},
	{http.MethodGet, collectionPath + "/records", []string{"prefix", "start", "end", "reverse", "at", "via", "allow_stale", "limit", "cursor"}, 0, (*exchange).scanRecords},
	{http.MethodGet, collectionPath + "/history", []string{"key", "at", "via", "allow_stale", "limit", "cursor"}, 0, (*exchange).getHistory},
	{http.MethodDelete, collectionPath + "/history", []string{"key", "disclose"}, 0, (*exchange).purgeRecord},
	{http.MethodGet, collectionPath + "/changes", []string{"prefix", "after", "until", "via", "allow_stale", "limit", "cursor"}, 0, (*exchange).listChanges},
	{http.MethodGet, collectionPath + "/feed", []string{"prefix", "after", "until", "via", "allow_stale"}, 0, (*exchange).streamFeed},
	{http.MethodGet, collectionPath + "/contracts", nil, 0, (*exchange).listContracts},
	{http.MethodGet, collectionPath + "/contracts/{name}", []string{"digest"}, 0, (*exchange).getContract},
	{http.MethodDelete, collectionPath + "/contracts/{name}", nil, 0, (*exchange).retireContract},
	{http.MethodPost, evaluationsPath, []string{"function", "at", "time", "via", "allow_stale"}, script.MaxArgumentBytes, (*exchange).evaluateCall},
	{http.MethodPut, approvalPath, []string{"at"}, script.MaxSourceBytes, (*exchange).approveContract},
}

func (g *gateway) buildMux() *http.ServeMux {
	mux, routesByPath := http.NewServeMux(), map[string][]route{}
	for _, route := range routes {
		routesByPath[route.path] = append(routesByPath[route.path], route)
	}
	for pattern, candidates := range routesByPath {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) { g.dispatchMethod(candidates, writer, request) })
	}
	mux.HandleFunc("GET /metrics", func(writer http.ResponseWriter, request *http.Request) {
		renewWriteDeadline(writer)
		g.metrics.handler.ServeHTTP(writer, request)
	})
	mux.HandleFunc("/", g.sendUnknownPath)
	return mux
}

func (g *gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	if g.serveProbe(writer, request) {
		return
	}
	switch from, denial := g.authenticateCaller(request); {
	case denial != nil:
		header.Set("Connection", "close")
		if e := (&exchange{writer: writer, request: request}); path.Base(request.URL.Path) != "feed" || !e.sendProblemAsEvent(denial) {
			g.sendProblem(writer, denial)
		}
	case request.URL.Path != path.Clean("/"+request.URL.Path):
		// The mux would answer with a redirect.
		g.sendUnknownPath(writer, request)
	default:
		g.serveCaller(from, writer, request)
	}
}

// callerKey is the context key of a request's caller.
type callerKey struct{}

func (g *gateway) serveCaller(from *caller, writer http.ResponseWriter, request *http.Request) {
	g.mux.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), callerKey{}, from)))
}

func (g *gateway) sendUnknownPath(writer http.ResponseWriter, _ *http.Request) {
	g.sendProblem(writer, newProblem(codeUnknownPath, "no such path; %s lists them, and a record's key goes in the parameter key", specificationPath))
}

func (g *gateway) dispatchMethod(candidates []route, writer http.ResponseWriter, request *http.Request) {
	index := slices.IndexFunc(candidates, func(r route) bool {
		return r.method == request.Method || r.method == http.MethodGet && isReadRequest(request)
	})
	if index < 0 {
		var methods []string
		for _, candidate := range candidates {
			if methods = append(methods, candidate.method); candidate.method == http.MethodGet {
				methods = append(methods, http.MethodHead)
			}
		}
		writer.Header().Set("Allow", strings.Join(methods, ", "))
		g.sendProblem(writer, newProblem(codeWrongMethod, "this path takes %s", strings.Join(methods, ", ")))
		return
	}
	e := g.newExchange(request.Context().Value(callerKey{}).(*caller), writer, request)
	g.metrics.runningRequests.Inc()
	defer func() {
		e.close()
		g.metrics.runningRequests.Dec()
		g.metrics.requestSeconds.WithLabelValues(request.Method, candidates[index].path).Observe(time.Since(e.startedAt).Seconds())
	}()
	go func(ctx context.Context, authorization string) {
		if denial := g.watchAccess(ctx, e.caller, authorization); denial != nil {
			e.cancel(denial)
		}
	}(e.ctx, request.Header.Get("Authorization"))
	if err := e.runRoute(&candidates[index]); err != nil {
		failure := convertError(err)
		if !e.changesNothing() && failure.Outcome == nil {
			failure.Outcome = e.buildNotSentOutcome(err)
		}
		g.sendProblem(writer, failure)
	}
}
