package daemon

import (
	"io"
	"log"
	"net/http"
	"net/http/httputil"

	"pinegate.example/cordon/internal/node/host"
)

// UpdaterPath starts the path of each operator request that a node forwards to its machine's updater.
const UpdaterPath = "/updater/"

// GetUpdaterSocketPath returns where "cordon node updater" listens for the node at configPath.
func GetUpdaterSocketPath(configPath string) string { return configPath + ".updater.sock" }

// newUpdaterProxy lets an operator host reach the updater, which has no network. The node cannot modify its configuration itself.
func newUpdaterProxy(configPath string) http.Handler {
	return &httputil.ReverseProxy{
		Rewrite:   func(request *httputil.ProxyRequest) { request.Out.URL.Scheme, request.Out.URL.Host = "http", "updater" },
		Transport: host.NewAdminClient(GetUpdaterSocketPath(configPath)).Transport,
		// The default logger would write to standard error directly, which may block.
		ErrorLog: log.New(io.Discard, "", 0),
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			http.Error(writer, "its service cordon-updater does not answer: "+err.Error(), http.StatusBadGateway)
		},
	}
}
