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
	"runtime"
	"time"

	"golang.org/x/net/netutil"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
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
	// maxGroupStreamCount bounds the open streams of one waitGroup.
	maxGroupStreamCount = 256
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
	// Timeout bounds each request's wait for the ledger.
	Timeout time.Duration
}

type gateway struct {
	ledger      *client.Client
	directory   *ledger.Directory
	tokenDigest tokenDigest
	timeout     time.Duration
	mux         *http.ServeMux
	// stopping ends when the shutdown begins.
	stopping                            context.Context
	byteBudget, fetchSlots, streamSlots *pagebudget.Budget
}

// Run serves until ctx ends, and then finishes the requests in progress. It prints its URL once it listens.
func Run(ctx context.Context, options Options, stderr io.Writer) error {
	address, tlsConfig, err := options.resolveEndpoint()
	if err != nil {
		return err
	}
	g, err := openGateway(ctx, options)
	if err != nil {
		return err
	}
	defer g.ledger.Close()
	ballast := make([]byte, ballastBytes)
	defer runtime.KeepAlive(ballast)
	tcpListener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --listen", err)
	}
	listener, scheme := netutil.LimitListener(tcpListener, maxConnections), "http"
	if tlsConfig != nil {
		listener, scheme = tls.NewListener(listener, tlsConfig), "https"
	}
	logqueue.IgnoreBrokenPipes()
	queuedLog := logqueue.NewWriter(stderr, func(lineCount uint64) {
		fmt.Fprintln(stderr, lineCount, "lines were dropped, because the log was not read")
	})
	defer queuedLog.Close()
	server := &http.Server{
		Handler: g, ErrorLog: log.New(queuedLog, "", log.LstdFlags), DisableGeneralOptionsHandler: true, MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout, ReadTimeout: requestTimeout, IdleTimeout: idleTimeout,
		// This deadline must outlast the reading of a body, after which the handler replaces it.
		WriteTimeout: requestTimeout + options.Timeout + writeTimeout,
	}
	defer server.Close()
	fmt.Fprintf(queuedLog, "listening on %s://%s as a client of %s; the bearer token is in %s\n", scheme, listener.Addr(), g.ledger.GetCompany(), options.TokenPath)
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

// resolveEndpoint returns a nil configuration for plain HTTP.
func (o *Options) resolveEndpoint() (*net.TCPAddr, *tls.Config, error) {
	address, err := net.ResolveTCPAddr("tcp", o.Address)
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("--listen: %w", err)
	case (o.CertificatePath == "") != (o.KeyPath == ""):
		return nil, nil, errors.New("--tls-cert and --tls-key need each other")
	case o.CertificatePath == "" && !address.IP.IsLoopback():
		return nil, nil, fmt.Errorf("--listen %s is not a loopback address, so it needs --tls-cert and --tls-key", o.Address)
	case o.CertificatePath == "":
		return address, nil, nil
	}
	certificate, err := boundedfile.LoadKeyPair(o.CertificatePath, o.KeyPath)
	if err != nil {
		return nil, nil, fmt.Errorf("load --tls-cert and --tls-key: %w", err)
	}
	return address, &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13}, nil
}

func newGateway(stopping context.Context, timeout time.Duration) *gateway {
	g := &gateway{
		timeout: timeout, stopping: stopping, byteBudget: pagebudget.NewBudget(maxHeldBytes, maxHeldBytes),
		fetchSlots: pagebudget.NewBudget(maxFetchCount, maxGroupFetchCount), streamSlots: pagebudget.NewBudget(maxConnections, maxGroupStreamCount),
	}
	g.mux = g.buildMux()
	return g
}

func openGateway(stopping context.Context, options Options) (*gateway, error) {
	if options.Timeout <= 0 {
		return nil, fmt.Errorf("--timeout is %s, expected a positive duration such as 30s", options.Timeout)
	}
	g := newGateway(stopping, options.Timeout)
	profile, err := config.LoadClientProfile(options.ProfilePath)
	if err != nil {
		return nil, err
	}
	if g.directory, err = ledger.NewDirectory(profile.Directory, crypto.NewSuite()); err != nil {
		return nil, fmt.Errorf("profile %s: %w", options.ProfilePath, err)
	}
	if g.tokenDigest, err = loadOrCreateToken(options.TokenPath); err != nil {
		return nil, fmt.Errorf("--token-file: %w", err)
	}
	g.ledger, err = client.Open(options.ProfilePath)
	return g, err
}
