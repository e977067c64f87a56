package separation

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
)

// Report is the outcome of Verify.
type Report struct {
	Node         string   `json:"node"`
	Machine      string   `json:"machine"`
	FindingCount int      `json:"finding_count"`
	Results      []Result `json:"checks"`
}

// Result is the outcome of one check.
type Result struct {
	Check Check `json:"check"`
	// ItemCount is the number of settings, interfaces, routes or paths that were examined.
	ItemCount int `json:"item_count"`
	// Findings each name a difference from the plan and its remedy.
	Findings []string `json:"findings"`
	// Warnings are findings that do not prevent a start.
	Warnings []string `json:"warnings,omitempty"`

	// err is why the check could not run.
	err error
}

func (r *Result) addFinding(format string, arguments ...any) {
	r.Findings = append(r.Findings, fmt.Sprintf(format, arguments...))
}

// GetError returns nil exactly if there is no finding.
func (r *Report) GetError() error {
	if r.FindingCount == 0 {
		return nil
	}
	return fmt.Errorf("machine %s differs from its wiring plan; findings: %d", r.Machine, r.FindingCount)
}

// WriteJSON writes the report as one JSON object.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// WriteText writes a line for each check and each finding.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Node %s on machine %s\n", r.Node, r.Machine)
	for _, result := range r.Results {
		verdict := "ok"
		switch {
		case len(result.Findings) > 0:
			verdict = "FAIL"
		case len(result.Warnings) > 0:
			verdict = "WARN"
		case result.ItemCount == 0:
			verdict = "skip"
		}
		fmt.Fprintf(&text, "%-4s  %-15s  %d examined\n", verdict, result.Check, result.ItemCount)
		for _, finding := range slices.Concat(result.Findings, result.Warnings) {
			fmt.Fprintf(&text, "      %s\n", finding)
		}
	}
	_, err := io.WriteString(output, text.String())
	return err
}
