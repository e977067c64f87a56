package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
)

var roles = []string{"orderer", "row0", "row1", "executor"}

// summarizeRecords prints each figure's median, 90th percentile and maximum over the nodes of each role.
func summarizeRecords(arguments []string) error {
	flags := flag.NewFlagSet("summarize", flag.ExitOnError)
	showsTraffic := flags.Bool("traffic", false, "also print the traffic by message type")
	onlyPhase := flags.String("phase", "", "print only the phase with this `name`")
	_ = flags.Parse(arguments) // It exits on an error.
	var phases []string
	recordsByPhase := map[string][]record{}
	for _, path := range flags.Args() {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for line := range bytes.Lines(content) {
			var next record
			if err := json.Unmarshal(line, &next); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			if !slices.Contains(phases, next.Phase) && (*onlyPhase == "" || *onlyPhase == next.Phase) {
				phases = append(phases, next.Phase)
			}
			recordsByPhase[next.Phase] = append(recordsByPhase[next.Phase], next)
		}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, phase := range phases {
		_, _ = fmt.Fprintf(table, "\n%s (median / 90%% / maximum)\t%s\n", phase, strings.Join(roles, "\t"))
		figures := map[string]float64{}
		for _, next := range recordsByPhase[phase] {
			maps.Copy(figures, next.Figures)
		}
		for _, name := range slices.Sorted(maps.Keys(figures)) {
			if *showsTraffic || !strings.HasPrefix(name, trafficPrefix) {
				_, _ = fmt.Fprintln(table, formatRow(recordsByPhase[phase], name))
			}
		}
	}
	return table.Flush()
}

func formatRow(records []record, name string) string {
	cells := []string{name}
	for _, role := range roles {
		var values []float64
		for _, next := range records {
			if value, isPresent := next.Figures[name]; isPresent && strings.Contains(next.Node, "-"+role) {
				values = append(values, value)
			}
		}
		slices.Sort(values)
		cell := ""
		if len(values) > 0 {
			cell = fmt.Sprintf("%.4g / %.4g / %.4g", values[len(values)/2], values[len(values)*9/10], values[len(values)-1])
		}
		cells = append(cells, cell)
	}
	return strings.Join(cells, "\t")
}
