package harness

import (
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/node/host"
)

const (
	logLineCount = 12
	// crashLineCount covers both stacks of a data race.
	crashLineCount = 50
	// maxLoggedNodeCount bounds the logs that a failed test prints.
	maxLoggedNodeCount = 12
)

// CheckLogs fails the test if a node has panicked, had a data race, stopped on an error or
// reported a peer's misbehavior. It skips the lines that mention an exempt node.
func (d *Deployment) CheckLogs(exemptNodes ...local.Node) {
	d.t.Helper()
	for _, node := range d.Nodes {
		for line := range strings.Lines(d.ReadLog(node)) {
			isExempt := slices.ContainsFunc(exemptNodes, func(exempt local.Node) bool { return strings.Contains(line, exempt.Name) })
			if isCrashLine(line) || isErrorLine(line) && !isExempt {
				d.t.Errorf("%s logged: %s", node.Name, line)
				break
			}
		}
	}
}

func isCrashLine(line string) bool {
	return strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") || strings.HasPrefix(line, "WARNING: DATA RACE")
}

func isErrorLine(line string) bool {
	return strings.HasPrefix(line, "cordon:") || strings.Contains(line, "level=ERROR") || strings.Contains(line, "misbehav")
}

// logDiagnostics prints the logs of the nodes that are not ready or have logged an error, and every node's state.
// Consecutive nodes in the same state share a line, so that a truncated report still shows the cause.
func (d *Deployment) logDiagnostics() {
	var states, logs strings.Builder
	loggedNodeCount, previousState := 0, ""
	for _, node := range d.Nodes {
		log := d.ReadLog(node)
		isRelevant := slices.ContainsFunc(strings.Split(log, "\n"), func(line string) bool {
			return isCrashLine(line) || isErrorLine(line)
		})
		state := "stopped, paused or not answering"
		if status, err := d.FetchStatus(node); err == nil {
			state = formatStatus(status)
			isRelevant = isRelevant || !status.Ready
		}
		if state != previousState {
			fmt.Fprintf(&states, "\n%s:", state)
		}
		fmt.Fprintf(&states, " %s", node.Name)
		previousState = state
		if isRelevant && loggedNodeCount < maxLoggedNodeCount {
			loggedNodeCount++
			fmt.Fprintf(&logs, "\n--- %s\n%s", node.GetLogPath(), selectExcerpt(log))
		}
	}
	d.t.Logf("logs of the nodes:%s\nstate of the nodes:%s", &logs, &states)
}

func formatStatus(status *host.Status) string {
	var text strings.Builder
	fmt.Fprintf(&text, "ready=%t", status.Ready)
	for _, c := range status.Collections {
		fmt.Fprintf(&text, " [%s height=%d position=%d checkpoint=%d", c.Name, c.Height, c.Position, c.CheckpointHeight)
		if c.Leader != "" {
			fmt.Fprintf(&text, " term=%d", c.Term)
		}
		if c.WaitingFor != "" {
			fmt.Fprintf(&text, " waiting_for=%q", c.WaitingFor)
		}
		text.WriteString("]")
	}
	return text.String()
}

// selectExcerpt returns the start of the first crash report in log, or else its last lines.
func selectExcerpt(log string) string {
	lines := strings.Split(log, "\n")
	if index := slices.IndexFunc(lines, isCrashLine); index >= 0 {
		return strings.Join(lines[index:min(index+crashLineCount, len(lines))], "\n")
	}
	return selectLastLines(log, logLineCount)
}

func selectLastLines(text string, count int) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	return strings.Join(lines[max(0, len(lines)-count):], "\n")
}
