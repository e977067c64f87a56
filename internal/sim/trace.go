package sim

import (
	"fmt"
	"log/slog"
	"strings"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Tracef writes a line with the virtual time to Options.Trace, if that is set.
func (w *World) Tracef(format string, arguments ...any) {
	if w.options.Trace != nil {
		fmt.Fprintf(w.options.Trace, "%11.6f %s\n", w.Network.GetElapsed().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// logWriter passes the nodes' log records to Tracef.
type logWriter struct{ world *World }

func (l logWriter) Write(line []byte) (int, error) {
	l.world.Tracef("%s", strings.TrimSpace(string(line)))
	return len(line), nil
}

func (w *World) installTracing() {
	w.Network.Logger = slog.New(logMonitor{world: w, next: slog.DiscardHandler})
	if w.options.Trace == nil {
		return
	}
	w.Tracef("%s", w.Topology)
	w.Network.Logger = slog.New(logMonitor{world: w, next: slog.NewTextHandler(logWriter{w}, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attribute
		},
	})})
	if w.options.TracesMessages {
		w.SendObservers = append(w.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
			if c := w.monitor.findChain(ledger.CollectionID(message.Collection)); c != nil {
				w.Tracef("%s > %s [%s] %s", from, to, c.collection.Name, describeMessage(message))
			}
		})
	}
}

func describeVotes(votes *wire.Votes) string {
	return fmt.Sprintf("%s(%d,%d %.3x x%d)", strings.TrimPrefix(votes.GetKind().String(), "VOTE_KIND_"),
		votes.GetTerm(), votes.GetHeight(), votes.GetBlockHash(), len(votes.GetSignatures()))
}

func describeHeader(encoded []byte) string {
	var header wire.Header
	_ = header.UnmarshalVT(encoded) // A Byzantine header shows as zeros.
	return fmt.Sprintf("(%d,%d %.3x)", header.Term, header.Height, ledger.ComputeHash("header", encoded))
}

func describeMessage(message *wire.Message) string {
	detail := ""
	switch body := message.Body.(type) {
	case *wire.Message_Votes:
		detail = describeVotes(body.Votes)
	case *wire.Message_Proposal:
		detail = describeHeader(body.Proposal.Header)
	case *wire.Message_Delivery:
		detail = describeHeader(body.Delivery.Header)
	case *wire.Message_Blocks:
		for _, block := range body.Blocks.Blocks {
			detail += describeHeader(block.Header)
		}
	case *wire.Message_BlockRequest:
		detail = fmt.Sprintf("%d..%.3x", body.BlockRequest.FirstHeight, body.BlockRequest.TipHash)
	case *wire.Message_Status:
		s := body.Status
		detail = fmt.Sprintf("term=%d committed=%d notarized=(%d,%d) request=%d", s.Term, s.CommittedHeight, s.NotarizedTerm, s.NotarizedHeight, s.Request)
		for _, certificate := range s.Certificates {
			detail += " " + describeVotes(certificate)
		}
	case *wire.Message_Probe:
		detail = fmt.Sprintf("%d..%d", body.Probe.First, body.Probe.End)
	case *wire.Message_Ack:
		detail = fmt.Sprintf("next=%d rewind=%v paused=%v checkpoint=%d", body.Ack.Next, body.Ack.Rewind, body.Ack.Paused, body.Ack.CheckpointHeight)
	case *wire.Message_Release:
		var statement wire.Statement
		_ = statement.UnmarshalVT(body.Release.Statement)
		detail = fmt.Sprintf("sequence=%d height=%d replies=%d", statement.Sequence, statement.Height, statement.ReplyCount)
	case *wire.Message_Rejection:
		detail = body.Rejection.Reason.String()
	case *wire.Message_Executor:
		detail = strings.TrimPrefix(fmt.Sprintf("%T", body.Executor.GetBody()), "*wire.ExecutorMessage_")
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", message.Body), "*wire.Message_") + " " + detail
}

// DescribeState lists each node's progress and what it waits for, the running timers,
// and the first transactions without a receipt.
func (w *World) DescribeState() string {
	var text strings.Builder
	for _, n := range w.Nodes {
		status := n.GetStatus()
		fmt.Fprintf(&text, "  %s running=%v ready=%v", n.ID, n.IsRunning(), status.Ready)
		for _, c := range status.Collections {
			fmt.Fprintf(&text, " [%s height=%d checkpoint=%d", c.Name, c.Height, c.CheckpointHeight)
			if c.Term != 0 {
				fmt.Fprintf(&text, " term=%d", c.Term)
			}
			if c.WaitingFor != "" {
				fmt.Fprintf(&text, " waits for %s", c.WaitingFor)
			}
			text.WriteString("]")
		}
		text.WriteString("\n")
	}
	for _, line := range w.Network.DescribeTimers() {
		fmt.Fprintf(&text, "  timer of %s\n", line)
	}
	const maxListedCount = 5
	listedCount := 0
	for _, t := range w.transactions {
		if !t.Entry.HasReceipt() && listedCount < maxListedCount {
			shard, _ := t.body.Locate(w.Parameters.ShardCount)
			fmt.Fprintf(&text, "  no receipt: %s of client %s in %s, shard %d\n", t.Entry.Operation, t.Entry.Client, t.Entry.Collection, shard)
			listedCount++
		}
	}
	return text.String()
}
