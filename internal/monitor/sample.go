package monitor

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
)

const (
	// fetchTimeout bounds the wait for a paused or unreachable node.
	fetchTimeout       = 3 * time.Second
	maxConcurrentNodes = 512
)

// Source is a node and the means to ask it.
type Source struct {
	Node    ledger.NodeID
	Company string
	// Client reaches the node under BaseURL.
	Client  *http.Client
	BaseURL string
	// OperatorExpiry is the end of the validity of the certificate of Client, or zero if it has none.
	OperatorExpiry time.Time
}

// NewSocketSource returns the source of a node on this machine.
func NewSocketSource(node ledger.NodeID, company, socketPath string) Source {
	return Source{Node: node, Company: company, Client: host.NewAdminClient(socketPath), BaseURL: "http://node"}
}

// observation is two samples of one node. Both are set unless err is.
type observation struct {
	Source
	first, last *host.Status
	elapsed     time.Duration
	// clockOffset is how far the node's clock was ahead of the local one, within fetchTimeout.
	clockOffset time.Duration
	err         error
}

// Observe asks each node twice, interval apart, to tell a stall from a brief wait.
func Observe(ctx context.Context, sources []Source, interval time.Duration) Report {
	observations := make([]observation, len(sources))
	var group errgroup.Group
	group.SetLimit(maxConcurrentNodes)
	for index, source := range sources {
		group.Go(func() error {
			observations[index] = source.observe(ctx, interval)
			return nil
		})
	}
	_ = group.Wait() // Failures are part of the report.
	return buildReport(observations, time.Now())
}

func (s Source) observe(ctx context.Context, interval time.Duration) observation {
	fetchStatus := func() (*host.Status, error) {
		ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		return host.RequestStatus(ctx, s.Client, s.BaseURL)
	}
	o := observation{Source: s}
	if o.first, o.err = fetchStatus(); o.err != nil {
		return o
	}
	startTime := time.Now()
	select {
	case <-ctx.Done():
	case <-time.After(interval):
	}
	o.last, o.err = fetchStatus()
	o.elapsed = time.Since(startTime)
	if o.err == nil && !o.last.Time.IsZero() {
		o.clockOffset = time.Until(o.last.Time)
	}
	return o
}
