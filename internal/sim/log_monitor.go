package sim

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
)

// loggedEvents maps the messages of log records to counters, for events that no network message shows.
var loggedEvents = map[string]string{
	"computed a snapshot":                   "event/snapshot computed",
	"fetched a snapshot":                    "event/snapshot fetched",
	"abandoned a snapshot":                  "event/snapshot abandoned",
	"a job waits for a snapshot or history": "event/wait for a snapshot or history",
}

// logMonitor observes the nodes' log records, and passes them on to next.
type logMonitor struct {
	world *World
	next  slog.Handler
	// node is the one that logs, or zero.
	node ledger.NodeID
}

func (logMonitor) Enabled(context.Context, slog.Level) bool { return true }

func (m logMonitor) Handle(ctx context.Context, record slog.Record) error {
	if name, found := loggedEvents[record.Message]; found {
		m.world.Counters[name]++
	}
	// A node survives these errors in a peer's request, but no request may cause one. A faulty node may have forged records.
	record.Attrs(func(attribute slog.Attr) bool {
		if cause, _ := attribute.Value.Any().(error); errors.Is(cause, records.ErrChunkChanged) || errors.Is(cause, kv.ErrInconsistent) && !m.isByzantine() {
			m.world.ReportViolation("a node logged %q: %v", record.Message, cause)
		}
		return true
	})
	if !m.next.Enabled(ctx, record.Level) {
		return nil
	}
	return m.next.Handle(ctx, record)
}

func (m logMonitor) WithAttrs(attributes []slog.Attr) slog.Handler {
	for _, attribute := range attributes {
		if id, isNode := attribute.Value.Any().(ledger.NodeID); isNode && attribute.Key == "node" {
			m.node = id
		}
	}
	return logMonitor{m.world, m.next.WithAttrs(attributes), m.node}
}

func (m logMonitor) isByzantine() bool {
	return slices.ContainsFunc(m.world.Nodes, func(n *Node) bool { return n.ID == m.node && n.isByzantine })
}

func (m logMonitor) WithGroup(name string) slog.Handler {
	return logMonitor{m.world, m.next.WithGroup(name), m.node}
}
