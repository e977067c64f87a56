package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/logqueue"
	"pinegate.example/cordon/internal/pagebudget"
)

const (
	// maxConnections also bounds the requests in progress, since the gateway speaks only HTTP/1.
	maxConnections = 4096
	// maxHeaderBytes includes the URL, and holds the longest key, prefix and cursor when percent-encoded.
	maxHeaderBytes = 64 << 10
	// maxHeldBytes bounds the bodies, results and pages of streams that have at least 64 KiB. Results may
	// overdraw it by as much again. The item that a stream is sending has two further copies.
	maxHeldBytes = 256 << 20
	// maxFetchCount bounds the queries that wait for pages, and maxGroupFetchCount those of one waitGroup.
	maxFetchCount, maxGroupFetchCount = 1024, 64
	// maxStreamCount leaves connections for the probes and other requests. maxGroupStreamCount bounds the open streams of one waitGroup.
	maxStreamCount, maxGroupStreamCount = maxConnections - 256, 256
	// ballastBytes count as live heap, and are never touched. They make collections, which
	// scan every connection's stack, less frequent; see journal/gateway.md.
	ballastBytes = 128 << 20

	headerTimeout  = 10 * time.Second
	requestTimeout = time.Minute
	idleTimeout    = 2 * time.Minute
	// writeTimeout is the time in which a caller must accept each writeChunkBytes of a response.
	writeTimeout = 30 * time.Second
	// shutdownMargin is added to Options.Timeout for the last responses.
	shutdownMargin = 5 * time.Second
)

// Options configure Run.
type Options struct {
	ProfilePath string
	// Address is HOST:PORT. Unless HOST is a loopback address, CertificatePath and KeyPath must be set.
	Address                  string
	CertificatePath, KeyPath string
	// TokenPath names the file of the bearer token, which Run creates if it is absent.
	TokenPath string
	// UsersPath names the file of further callers, or is empty.
	UsersPath string
	// Timeout bounds each request's wait for the ledger.
	Timeout time.Duration
}

type gateway struct {
	identities atomic.Pointer[identitySet]
	// certificate is nil without TLS.
	certificate atomic.Pointer[tls.Certificate]
	reloaders   []*reloader
	metrics     metrics
	timeout     time.Duration
	mux         *http.ServeMux
	// stopping ends when the shutdown begins.
	stopping                                           context.Context
	byteBudget, fetchSlots, streamSlots, transferSlots *pagebudget.Budget
}

// Run serves until ctx ends, and then finishes the requests in progress. It prints its URL once it listens.
func Run(ctx context.Context, options Options, stderr io.Writer) error {
	address, err := options.resolveEndpoint()
	if err != nil {
		return err
	}
	g, err := openGateway(ctx, options)
	if err != nil {
		return err
	}
	defer g.closeClient()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	defer signal.Stop(signals)
	ballast := make([]byte, ballastBytes)
	defer runtime.KeepAlive(ballast)
	tcpListener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --listen", err)
	}
	limiter := newConnectionLimiter(tcpListener, maxConnections)
	listener, scheme := net.Listener(limiter), "http"
	if g.certificate.Load() != nil {
		getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return g.certificate.Load(), nil }
		listener, scheme = tls.NewListener(listener, &tls.Config{GetCertificate: getCertificate, MinVersion: tls.VersionTLS13}), "https"
	}
	logqueue.IgnoreBrokenPipes()
	queuedLog := logqueue.NewWriter(stderr, func(lineCount uint64) {
		fmt.Fprintln(stderr, lineCount, "lines were dropped, because the log was not read")
	})
	defer queuedLog.Close()
	server := g.buildServer(limiter, log.New(queuedLog, "", log.LstdFlags))
	defer server.Close()
	fmt.Fprintf(queuedLog, "listening on %s://%s as a client of %s; the bearer token is in %s\n", scheme, listener.Addr(), g.identities.Load().ledger.GetCompany(), options.TokenPath)
	go g.watchFiles(ctx, signals, server.ErrorLog)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), options.Timeout+shutdownMargin)
	defer cancel()
	if server.Shutdown(shutdownCtx) != nil {
		fmt.Fprintln(queuedLog, "closing the connections that did not finish within", options.Timeout+shutdownMargin)
	}
	return nil
}

func (g *gateway) buildServer(limiter *connectionLimiter, errorLog *log.Logger) *http.Server {
	return &http.Server{
		Handler: discardUnreadBodies(g), ConnState: limiter.handleState, ErrorLog: errorLog, DisableGeneralOptionsHandler: true, MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout, ReadTimeout: requestTimeout, IdleTimeout: idleTimeout,
		// This deadline must outlast the reading of a body, after which the handler replaces it.
		WriteTimeout: requestTimeout + g.timeout + writeTimeout,
	}
}

func (o *Options) resolveEndpoint() (*net.TCPAddr, error) {
	address, err := net.ResolveTCPAddr("tcp", o.Address)
	switch {
	case err != nil:
		return nil, fmt.Errorf("--listen: %w", err)
	case (o.CertificatePath == "") != (o.KeyPath == ""):
		return nil, errors.New("--tls-cert and --tls-key need each other")
	case o.CertificatePath == "" && !address.IP.IsLoopback():
		return nil, fmt.Errorf("--listen %s is not a loopback address, so it needs --tls-cert and --tls-key", o.Address)
	}
	return address, nil
}

func newGateway(stopping context.Context, timeout time.Duration) *gateway {
	g := &gateway{
		timeout: timeout, stopping: stopping, byteBudget: pagebudget.NewBudget(maxHeldBytes, maxHeldBytes),
		fetchSlots: pagebudget.NewBudget(maxFetchCount, maxGroupFetchCount), streamSlots: pagebudget.NewBudget(maxStreamCount, maxGroupStreamCount),
		transferSlots: newTransferSlots(),
	}
	g.metrics = g.buildMetrics()
	g.mux = g.buildMux()
	return g
}

func openGateway(stopping context.Context, options Options) (*gateway, error) {
	if options.Timeout <= 0 {
		return nil, fmt.Errorf("--timeout is %s, expected a positive duration such as 30s", options.Timeout)
	}
	g := newGateway(stopping, options.Timeout)
	if options.CertificatePath != "" {
		g.reloaders = append(g.reloaders, &reloader{subject: "TLS certificate", load: func(watch watchFunc) error {
			var certificate tls.Certificate
			err := errors.Join(watch(options.CertificatePath), watch(options.KeyPath))
			if err == nil {
				certificate, err = boundedfile.LoadKeyPair(options.CertificatePath, options.KeyPath)
			}
			if err != nil {
				return fmt.Errorf("load --tls-cert and --tls-key: %w", err)
			}
			g.certificate.Store(&certificate)
			return nil
		}})
	}
	g.reloaders = append(g.reloaders, &reloader{subject: "profile and tokens", load: func(watch watchFunc) error { return g.loadIdentities(&options, watch) }})
	for _, r := range g.reloaders {
		if err := r.reload(); err != nil {
			return nil, err
		}
	}
	return g, nil
}
