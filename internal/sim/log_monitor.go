package sim

import (
	"context"
	"log/slog"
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
}

func (logMonitor) Enabled(context.Context, slog.Level) bool { return true }

func (m logMonitor) Handle(ctx context.Context, record slog.Record) error {
	if name, found := loggedEvents[record.Message]; found {
		m.world.Counters[name]++
	}
	if record.Message == "cannot serve a snapshot" {
		m.world.ReportViolation("an executor's index no longer gives the chunks of its snapshot")
	}
	if !m.next.Enabled(ctx, record.Level) {
		return nil
	}
	return m.next.Handle(ctx, record)
}

func (m logMonitor) WithAttrs(attributes []slog.Attr) slog.Handler {
	return logMonitor{m.world, m.next.WithAttrs(attributes)}
}

func (m logMonitor) WithGroup(name string) slog.Handler {
	return logMonitor{m.world, m.next.WithGroup(name)}
}
