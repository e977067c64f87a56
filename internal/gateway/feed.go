package gateway

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
)

const (
	eventsContentType = "text/event-stream"
	// progressInterval bounds what a feed whose prefix rarely matches reads again after a reconnection.
	progressInterval = 2 * time.Second
)

// eventWriter writes server-sent events. An event's ID is the position through which the feed is complete.
type eventWriter struct{ *stream }

// writeEvent leaves out the type "message", which is the default. JSON escapes every line break of data.
func (w *eventWriter) writeEvent(eventType string, position uint64, data any) error {
	return w.writeItem(func(output *bufio.Writer) {
		if eventType != "message" {
			fmt.Fprintf(output, "event: %s\n", eventType)
		}
		fmt.Fprintf(output, "id: %d\ndata: ", position)
		if change, isChange := data.(clientjson.Change); isChange {
			writeChange(output, change)
		} else {
			_, _ = output.Write(encodeLine(data))
		}
		_ = output.WriteByte('\n')
	})
}

// writeChange writes the line of change. It encodes the values of a large one as the caller reads them.
func writeChange(output *bufio.Writer, change clientjson.Change) {
	writes, byteCount := change.Writes, 0
	for _, write := range writes {
		byteCount += countValueBytes([]clientjson.Value{write.Value})
	}
	if byteCount <= textChunkBytes {
		_, _ = output.Write(encodeLine(change))
		return
	}
	change.Writes = []clientjson.Record{{}}
	prefix, suffix, _ := bytes.Cut(encodeLine(change), []byte(emptyWritesJSON))
	_, _ = output.Write(prefix)
	separator := `"writes":[`
	for _, write := range writes {
		_, _ = output.WriteString(separator)
		writeValue(output, write)
		separator = ","
	}
	_ = output.WriteByte(']')
	_, _ = output.Write(suffix)
}

type feedPosition struct {
	Position uint64 `json:"position"`
}

func (e *exchange) streamFeed() error {
	if err := e.sendEvents(); err != nil && !e.sendProblemAsEvent(convertError(err)) {
		return err
	}
	return nil
}

// sendProblemAsEvent reports a temporary failure to an EventSource as an event, since any status but 200 would stop it
// permanently. It returns false, and sends nothing, for another failure or caller.
func (e *exchange) sendProblemAsEvent(failure *problem) bool {
	if !failure.isTemporary() || !isReadRequest(e.request) || !e.prefersMediaType(eventsContentType) {
		return false
	}
	// A connection starts with an empty event ID, so the event repeats the caller's. A header has no line break.
	sendBytes(e.writer, http.StatusOK, eventsContentType,
		fmt.Appendf(nil, "retry: 1000\nevent: problem\nid: %s\ndata: %s\n", e.request.Header.Get("Last-Event-ID"), encodeLine(failure)))
	return true
}

func (e *exchange) sendEvents() error {
	query, err := e.parseQuery("until")
	if err != nil {
		return err
	}
	position, err := e.findFeedStart(query.Via)
	if err != nil {
		return err
	}
	if query.At != nil && position >= *query.At {
		// This status stops an EventSource from reconnecting.
		e.writer.WriteHeader(http.StatusNoContent)
		return nil
	}
	output, err := e.openStream(eventsContentType, ": keep-alive\n\n")
	if err != nil {
		return err
	}
	defer output.close()
	if e.request.Method == http.MethodHead {
		return nil
	}
	// The first event gives a caller that has seen no change an ID to resume from.
	events := &eventWriter{stream: output}
	if err = events.writeEvent("start", position, feedPosition{position}); err == nil {
		position, err = e.writeChanges(events, query, position)
	}
	// If the last event is lost, the caller resumes from the one before.
	switch {
	case err == nil:
		_ = events.writeEvent("end", *query.At, feedPosition{*query.At})
	case e.stopping.Err() != nil:
		_ = events.writeEvent("problem", position, newProblem(codeUnavailable, "the gateway is shutting down"))
	case events.ctx.Err() != nil:
		_ = events.writeEvent("problem", position, newProblem(codeUnavailable, "the caller's token has expired, or its rights were reloaded; reconnect"))
	default:
		_ = events.writeEvent("problem", position, convertError(err))
	}
	return nil
}

// writeChanges returns the position of the last change that it wrote. Its error is nil only at query.At.
func (e *exchange) writeChanges(events *eventWriter, query client.Query, position uint64) (uint64, error) {
	query.ProgressInterval = progressInterval
	for change, err := range e.ledger.Watch(events.ctx, query, e.parameters.Get("prefix"), position) {
		if err == nil && len(change.Writes)+len(change.Events) == 0 {
			// An EventSource takes the ID, and dispatches no event without data.
			_, err = fmt.Fprintf(events, "id: %d\n\n", change.ID.Position)
		} else if err == nil {
			err = events.writeEvent("message", change.ID.Position, clientjson.ConvertChange(change))
		}
		if err != nil {
			return position, err
		}
		position = change.ID.Position
	}
	return position, nil
}

// findFeedStart returns Last-Event-ID, or else the parameter after, or else the latest position.
// It asks the ledger in each case, so that a feed which cannot start gets an error status.
func (e *exchange) findFeedStart(via string) (uint64, error) {
	after, err := e.parsePosition("after")
	if err != nil {
		return 0, err
	}
	if text := e.request.Header.Get("Last-Event-ID"); text != "" {
		after = new(uint64)
		if *after, err = strconv.ParseUint(text, 10, 64); err != nil {
			return 0, newProblem(codeInvalidRequest, "Last-Event-ID is not a position such as 42")
		}
	}
	snapshot, err := e.ledger.GetAt(e.ctx, client.Query{Collection: e.collection, Via: via, At: after})
	if err != nil {
		return 0, err
	}
	// Only a page of the feed shows whether the prefix is valid and permitted. This one covers a single position, which may be lost.
	firstPage := client.Query{Collection: e.collection, Via: via, At: new(snapshot.Position + 1)}
	if _, err := e.ledger.GetChangePage(e.ctx, firstPage, e.parameters.Get("prefix"), snapshot.Position); err != nil && !errors.Is(err, client.ErrPositionLost) {
		return 0, err
	}
	return snapshot.Position, nil
}
