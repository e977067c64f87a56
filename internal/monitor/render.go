package monitor

import (
	"bytes"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
)

// These limits keep a problem or a program on one line. The JSON form lists all nodes.
const maxListedReporters, maxListedProgramNodes = 3, 12

// WriteText prints the report as a table of collections and a list of problems.
func (r Report) WriteText(output io.Writer) error {
	text := fmt.Appendf(nil, "%d of %d nodes are ready.\n", r.ReadyCount, r.NodeCount)
	for _, program := range r.Programs {
		nodes := formatNodeNames(program.Nodes, maxListedProgramNodes)
		if len(r.Programs) == 1 {
			nodes = "every node that answered"
		}
		text = fmt.Appendf(text, "Version %s (up to format %d): %s\n", escapeText(program.Version), program.NewestFormat, nodes)
	}
	text = fmt.Appendln(text, "\nCOMPANY\tCOLLECTION\tPOSITION\tTX/S\tLEADER\tLAG\tFORMAT")
	for _, c := range r.Collections {
		leader, lag := "-", "-"
		if c.Leader != "" {
			leader = fmt.Sprintf("%s (term %d)", escapeText(c.Leader), c.Term)
		}
		if c.LagBlocks > 0 {
			lag = fmt.Sprintf("%d blocks at %s", c.LagBlocks, c.SlowestNode)
		}
		text = fmt.Appendf(text, "%s\t%s\t%d\t%.0f\t%s\t%s\t%s\n", c.Company, c.describeName(), c.Position, c.Rate, leader, lag, c.describeFormat())
	}
	for _, c := range r.Collections {
		if c.ErasedPosition > 0 {
			text = fmt.Appendf(text, "%s has erased the history of %s through position %d at the nodes that answered\n", c.Company, c.describeName(), c.ErasedPosition)
		}
	}
	if len(r.Problems) > 0 {
		text = append(text, '\n')
	}
	for _, problem := range r.Problems {
		text = fmt.Appendf(text, "%s\t%s\n", problem.Kind, problem.describe())
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.Copy(table, bytes.NewReader(text)); err != nil {
		return err
	}
	return table.Flush()
}

func (p Problem) describe() string {
	text := escapeText(p.Subject)
	if p.Detail != "" {
		text += ": " + escapeText(p.Detail)
	}
	if len(p.Reporters) == 0 {
		return text
	}
	return text + " (reported by " + formatNodeNames(p.Reporters, maxListedReporters) + ")"
}

func (c Collection) describeName() string {
	name := escapeText(c.Name)
	if c.IsClosed {
		return name + " (closed)"
	}
	if len(c.AddedMembers) > 0 {
		name += " (with " + escapeText(strings.Join(c.AddedMembers, ", ")) + ")"
	}
	if len(c.RemovedMembers) > 0 {
		name += " (without " + escapeText(strings.Join(c.RemovedMembers, ", ")) + ")"
	}
	return name
}

func (c Collection) describeFormat() string {
	text := "-"
	if c.Format != 0 {
		text = fmt.Sprint(c.Format)
	}
	if len(c.MissingFormatApprovals) > 0 {
		text += " (upgrade awaits " + escapeText(strings.Join(c.MissingFormatApprovals, ", ")) + ")"
	}
	return text
}

func formatNodeNames(names []string, maxCount int) string {
	text := strings.Join(names[:min(len(names), maxCount)], ", ")
	if omittedCount := len(names) - maxCount; omittedCount > 0 {
		text += fmt.Sprintf(" and %d more", omittedCount)
	}
	return text
}

// escapeText quotes text if it has a character that a terminal would interpret.
func escapeText(text string) string {
	if strings.ContainsFunc(strings.ToValidUTF8(text, "\x00"), func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strconv.Quote(text)
	}
	return text
}
