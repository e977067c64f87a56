package harness

import (
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/node"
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

// logDiagnostics prints the node that lags most, every node's state, and the logs of the nodes that are not ready or have logged
// an error. That order, and one line for consecutive nodes in the same state, let a truncated report still show the cause.
func (d *Deployment) logDiagnostics() {
	var states, logs strings.Builder
	statuses := make([]*host.Status, len(d.Nodes))
	loggedNodeCount, previousState := 0, ""
	for index, node := range d.Nodes {
		log := d.ReadLog(node)
		isRelevant := slices.ContainsFunc(strings.Split(log, "\n"), func(line string) bool {
			return isCrashLine(line) || isErrorLine(line)
		})
		state := "stopped, paused or not answering"
		if status, err := d.FetchStatus(node); err == nil {
			statuses[index], state = status, formatStatus(status)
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
	if index, blockCount := findLargestLag(statuses); blockCount > 0 {
		node := d.Nodes[index]
		d.t.Logf("%s lags most, by %d blocks: %s\n%s", node.Name, blockCount, formatStatus(statuses[index]), selectExcerpt(d.ReadLog(node)))
	}
	d.t.Logf("state of the nodes:%s\nlogs of the nodes:%s", &states, &logs)
}

// findLargestLag returns the first of statuses, which may be nil, that is the most blocks behind another one in any collection.
func findLargestLag(statuses []*host.Status) (laggingIndex int, blockCount uint64) {
	maxHeights := map[string]uint64{}
	for _, status := range statuses {
		for _, c := range listCollections(status) {
			maxHeights[c.Name] = max(maxHeights[c.Name], c.Height)
		}
	}
	for index, status := range statuses {
		for _, c := range listCollections(status) {
			if lag := maxHeights[c.Name] - c.Height; lag > blockCount {
				laggingIndex, blockCount = index, lag
			}
		}
	}
	return laggingIndex, blockCount
}

func listCollections(status *host.Status) []node.CollectionStatus {
	if status == nil {
		return nil
	}
	return status.Collections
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
