package restoreplan

import (
	"fmt"
	"slices"
	"strings"
)

// Describe returns a line for each of plans, in the order of their collections' names.
func Describe(plans []*Plan) string {
	var lines []string
	for _, p := range plans {
		var result string
		switch position := p.Tip.GetLastPosition(); {
		case len(p.Collection.Committee) > 1:
			result = fmt.Sprintf("nothing is lost. The stores reach position %d, and the other members supply the rest", position)
		case !p.NeedsRestart:
			result = fmt.Sprintf("nothing is lost. The stores reach position %d", position)
		case p.ReportedPosition > position:
			result = fmt.Sprintf("recovered through position %d. Positions %d to %d are lost on every shard, and so is any later one",
				position, position+1, p.ReportedPosition)
		default:
			result = fmt.Sprintf("recovered through position %d. Any later one is lost, and too few orderers have reported to tell whether there was one", position)
		}
		lines = append(lines, fmt.Sprintf("%s: %s.\n", p.Collection.Name, result))
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}
