package host

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"time"

	"golang.org/x/net/netutil"

	"pinegate.example/cordon/internal/unixsocket"
	"pinegate.example/cordon/internal/wire"
)

const (
	// adminHeaderTimeout also bounds a TLS handshake.
	adminHeaderTimeout         = 10 * time.Second
	adminIdleTimeout           = 2 * time.Minute
	maxOperatorConnectionCount = 64
)

// startServers serves the administration socket and the operator listener, where config has them.
func (h *host) startServers(config *wire.NodeConfig) (stop func(), err error) {
	var servers []*http.Server
	serve := func(listener net.Listener, handler http.Handler, logLevel slog.Level) {
		server := &http.Server{
			Handler: handler, ReadHeaderTimeout: adminHeaderTimeout, IdleTimeout: adminIdleTimeout,
			ErrorLog: slog.NewLogLogger(h.logger.Handler(), logLevel),
		}
		servers = append(servers, server)
		go func() { _ = server.Serve(listener) }()
	}
	if config.AdminSocket != "" {
		listener, err := unixsocket.Listen(config.AdminSocket)
		if err != nil {
			return nil, fmt.Errorf("listen on admin_socket %s: %w", config.AdminSocket, err)
		}
		serve(listener, h.newAdminMux(), slog.LevelWarn)
	}
	stop = func() {
		for _, server := range servers {
			_ = server.Close()
		}
		if config.AdminSocket != "" {
			_ = os.Remove(config.AdminSocket) // A leftover socket is replaced at the next start.
		}
	}
	if config.OperatorAddress != "" {
		listener, err := h.network.ListenForOperators(config.OperatorAddress)
		if err != nil {
			stop()
			return nil, fmt.Errorf("listen on operator_address %s: %w", config.OperatorAddress, err)
		}
		// The listener returns only authenticated connections, so no other counts against the limit.
		serve(netutil.LimitListener(listener, maxOperatorConnectionCount), h.newOperatorMux(), slog.LevelDebug)
	}
	return stop, nil
}

// newOperatorMux has the requests that show no memory contents, and change nothing without the company's signature.
func (h *host) newOperatorMux() *http.ServeMux {
	mux := http.NewServeMux()
	for pattern, handler := range h.operatorHandlers {
		mux.Handle(pattern, handler)
	}
	mux.HandleFunc("GET /status", serveFromLoop(h, h.getStatus, writeJSON))
	mux.HandleFunc("GET /metrics", serveFromLoop(h, h.takeSnapshot, writeMetrics))
	mux.HandleFunc("GET /healthz", serveFromLoop(h, func() bool { return true }, writeCondition))
	mux.HandleFunc("GET /readyz", serveFromLoop(h, func() bool { return h.getStatus().Ready }, writeCondition))
	return mux
}

func (h *host) newAdminMux() *http.ServeMux {
	mux := h.newOperatorMux()
	for pattern, handler := range h.adminHandlers {
		mux.Handle(pattern, handler)
	}
	mux.HandleFunc("POST /latency", serveFromLoop(h, h.takeLatencies, writeJSON))
	mux.HandleFunc("POST /trace", h.serveTrace)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

// serveFromLoop returns a handler that calls getAnswer on the event loop, so a node whose loop is
// stuck answers nothing. The answer must not share mutable memory with the machine.
func serveFromLoop[T any](h *host, getAnswer func() T, writeAnswer func(http.ResponseWriter, *http.Request, T)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		answers := make(chan T, 1)
		h.network.Post(func() {
			if !h.isStopping {
				answers <- getAnswer()
			}
		})
		select {
		case answer := <-answers:
			writeAnswer(writer, request, answer)
		case <-h.stopped:
			http.Error(writer, "node is stopping", http.StatusServiceUnavailable)
		case <-request.Context().Done():
		}
	}
}

func writeJSON[T any](writer http.ResponseWriter, _ *http.Request, answer T) {
	writer.Header().Set("Content-Type", "application/json; charset=utf-8")
	_ = json.NewEncoder(writer).Encode(answer) // It fails only if the caller has disconnected.
}

func writeCondition(writer http.ResponseWriter, _ *http.Request, isMet bool) {
	if isMet {
		_, _ = fmt.Fprintln(writer, "ok")
	} else {
		http.Error(writer, "not ready; /status has the cause", http.StatusServiceUnavailable)
	}
}
