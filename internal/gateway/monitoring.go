package gateway

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"pinegate.example/cordon/client"
)

const (
	// readinessLifetime bounds the rate of the queries that callers without a token can cause.
	readinessLifetime = 5 * time.Second
	readinessTimeout  = 2 * time.Second
)

// readiness caches the last probe of one profile.
type readiness struct {
	mutex    sync.Mutex
	probedAt time.Time
	err      error
}

// serveProbe answers /healthz and /readyz, which need no token, and reports whether request was for one of them.
func (g *gateway) serveProbe(writer http.ResponseWriter, request *http.Request) bool {
	if path := request.URL.Path; path != "/healthz" && path != "/readyz" || !isReadRequest(request) {
		return false
	}
	status, text := http.StatusOK, "ok"
	if request.URL.Path == "/readyz" {
		if err := g.identities.Load().checkReadiness(); err != nil {
			// The detail could name a collection.
			status, text = http.StatusServiceUnavailable, convertError(err).Code
		}
	}
	sendBytes(writer, status, "text/plain", []byte(text+"\n"))
	return true
}

func (p *openedProfile) checkReadiness() error {
	p.readiness.mutex.Lock()
	defer p.readiness.mutex.Unlock()
	if time.Since(p.readiness.probedAt) > readinessLifetime {
		p.readiness.err = probeLedger(p.ledger)
		p.readiness.probedAt = time.Now()
	}
	return p.readiness.err
}

// probeLedger returns nil once a collection answers. It prefers the private one, which no partner sees or can stop.
func probeLedger(ledger *client.Client) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	names := slices.DeleteFunc(ledger.ListCollections(), func(name string) bool { return !ledger.CanUse(name) })
	if slices.Contains(names, ledger.GetCompany()) {
		names = []string{ledger.GetCompany()}
	}
	results := make(chan error, len(names))
	for _, name := range names {
		go func() {
			_, err := ledger.GetPosition(ctx, name)
			results <- err
		}()
	}
	for range names {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}

// metrics has no label that a caller chooses, and names no collection or user.
type metrics struct {
	handler         http.Handler
	requestSeconds  *prometheus.HistogramVec
	problemCount    *prometheus.CounterVec
	runningRequests prometheus.Gauge
}

func (g *gateway) buildMetrics() metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("cordon_gateway_", registry))
	addGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("expiry_timestamp_seconds", "When the first of the profile's credentials, its certificate and the gateway's certificate expires.", func() int64 {
		credentialEnd, certificateEnd := g.identities.Load().ledger.GetExpiry()
		expiry := min(credentialEnd.Unix(), certificateEnd.Unix())
		if certificate := g.certificate.Load(); certificate != nil {
			expiry = min(expiry, certificate.Leaf.NotAfter.Unix())
		}
		return expiry
	})
	addGauge("failed_reloads", "The kinds of settings whose files have changed, and could not be loaded.", func() (count int64) {
		for _, r := range g.reloaders {
			if r.hasFailed.Load() {
				count++
			}
		}
		return count
	})
	return metrics{
		handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		requestSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{Name: "request_seconds", Help: "The duration of authenticated requests."},
			[]string{"method", "path"}),
		problemCount:    factory.NewCounterVec(prometheus.CounterOpts{Name: "problems_total", Help: "The responses with an error status."}, []string{"status", "code"}),
		runningRequests: factory.NewGauge(prometheus.GaugeOpts{Name: "running_requests", Help: "The requests in progress, streams included."}),
	}
}

func (m *metrics) countProblem(failure *problem) *problem {
	m.problemCount.WithLabelValues(strconv.Itoa(failure.Status), failure.Code).Inc()
	return failure
}
