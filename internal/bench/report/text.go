package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
)

// WriteJSON prints the summary as one object.
func (s *Summary) WriteJSON(output io.Writer) error { return json.NewEncoder(output).Encode(s) }

// WriteText prints the summary for a reader.
func (s *Summary) WriteText(output io.Writer) error {
	var text strings.Builder
	for index := range s.Phases {
		s.Phases[index].writeText(&text, s.WindowSeconds)
	}
	_, err := io.WriteString(output, text.String())
	return err
}

func (p *Phase) writeText(text *strings.Builder, windowSeconds float64) {
	fmt.Fprintf(text, "\n%s: %.1f s, offered %.0f tx/s, completed %.0f tx/s\n", p.Name, p.DurationSeconds, p.OfferedRate, p.CompletedRate)
	fmt.Fprintf(text, "  %d applied, %d refused, %d dropped, %d unknown; longest commit gap %s ms in %s\n",
		p.AppliedCount, p.RefusedCount, p.DroppedCount, p.UnknownCount, p.LongestCommitGap, cmp.Or(p.LongestCommitGapCollection, "no collection"))
	const rowFormat = "  %-22s %10v %10v %10v %12v\n"
	fmt.Fprintf(text, rowFormat, "", "count", "p50 ms", "p99 ms", "max ms")
	for _, row := range []struct {
		name string
		Percentiles
	}{
		{"local latency", p.Local}, {"cross-cluster latency", p.CrossCluster},
		{"private latency", p.Private}, {"cross-company latency", p.CrossCompany}, {"answered latency", p.Answered},
		{"dependency staleness", p.Staleness}, {"send delay", p.SendDelay},
	} {
		if row.Count > 0 {
			fmt.Fprintf(text, rowFormat, row.name, row.Count, row.P50, row.P99, row.Max)
		}
	}
	p.writeWindows(text, windowSeconds)
	p.writeResources(text)
}

func (p *Phase) writeResources(text *strings.Builder) {
	const rowFormat = "  %-22s %10v %10v %10v %12v %12v\n"
	if len(p.Resources) > 0 {
		fmt.Fprintf(text, rowFormat, "", "processes", "cores", "CPU us/tx", "resident MiB", "CPU us/block")
	}
	for _, resource := range p.Resources {
		blockCost := "-"
		if p.ClusterBlockCount > 0 {
			blockCost = fmt.Sprintf("%.0f", resource.CPUMicrosecondsPerBlock)
		}
		fmt.Fprintf(text, rowFormat, resource.Name, resource.ProcessCount, fmt.Sprintf("%.2f", resource.CoreCount),
			fmt.Sprintf("%.1f", resource.CPUMicrosecondsPerTransaction), resource.ResidentBytes>>20, blockCost)
	}
}

// writeWindows prints one line per figure, with one number per window. It omits a figure that is always zero.
func (p *Phase) writeWindows(text *strings.Builder, windowSeconds float64) {
	for _, row := range []struct {
		name     string
		getValue func(Window) float64
	}{
		{"completed tx/s", func(w Window) float64 { return w.CompletedRate }},
		{"local p99 ms", func(w Window) float64 { return float64(w.LocalP99) }},
		{"cross-cluster p99 ms", func(w Window) float64 { return float64(w.CrossClusterP99) }},
		{"unanswered", func(w Window) float64 { return float64(w.UnansweredCount) }},
	} {
		if !slices.ContainsFunc(p.Windows, func(w Window) bool { return row.getValue(w) != 0 }) {
			continue
		}
		fmt.Fprintf(text, "  per %g s, %s:", windowSeconds, row.name)
		for _, window := range p.Windows {
			text.WriteString(strings.Replace(fmt.Sprintf(" %.0f", row.getValue(window)), "+Inf", "inf", 1))
		}
		text.WriteString("\n")
	}
}

// String returns one decimal, or "inf".
func (m Milliseconds) String() string {
	if math.IsInf(float64(m), 0) {
		return "inf"
	}
	return fmt.Sprintf("%.1f", float64(m))
}
