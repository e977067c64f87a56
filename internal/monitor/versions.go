package monitor

import (
	"cmp"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// Program lists the nodes that run one version.
type Program struct {
	Version      string        `json:"version"`
	NewestFormat ledger.Format `json:"newest_format"`
	Nodes        []string      `json:"nodes"`
}

// listPrograms is ordered by format and version. It omits the nodes that did not answer.
func listPrograms(observations []observation) []Program {
	programs := []Program{}
	for _, o := range observations {
		if o.err != nil {
			continue
		}
		version, newestFormat := o.last.Version, o.last.NewestFormat
		index, found := slices.BinarySearchFunc(programs, version, func(program Program, version string) int {
			return cmp.Or(cmp.Compare(program.NewestFormat, newestFormat), cmp.Compare(program.Version, version))
		})
		if !found {
			programs = slices.Insert(programs, index, Program{Version: version, NewestFormat: newestFormat})
		}
		programs[index].Nodes = append(programs[index].Nodes, o.Node.FormatName(o.Company))
	}
	return programs
}

// summarizeFormat returns the median format in list, and the companies whose approval most of its nodes lack.
// Only voters see the other members' approvals, so they take precedence.
func summarizeFormat(list []progress) (format ledger.Format, missingApprovals []string) {
	reporters := slices.DeleteFunc(slices.Clone(list), func(p progress) bool { return p.Format == 0 && len(p.MissingFormatApprovals) == 0 })
	if known := slices.DeleteFunc(slices.Clone(reporters), func(p progress) bool { return p.Format == 0 }); len(known) > 0 {
		format = findMedian(known, func(p progress) ledger.Format { return p.Format }).Format
	}
	if voters := slices.DeleteFunc(slices.Clone(reporters), func(p progress) bool { return p.Leader == "" }); len(voters) > 0 {
		reporters = voters
	}
	reportCounts := map[string]int{}
	for _, reporter := range reporters {
		for _, company := range slices.Compact(slices.Sorted(slices.Values(reporter.MissingFormatApprovals))) {
			reportCounts[company]++
		}
	}
	maps.DeleteFunc(reportCounts, func(_ string, reportCount int) bool { return 2*reportCount <= len(reporters) })
	return format, slices.Sorted(maps.Keys(reportCounts))
}
