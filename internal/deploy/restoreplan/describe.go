package restoreplan

import (
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/ledger"
)

// Describe returns a line for each of plans, in the order of their collections' names.
func Describe(plans []*Plan) string {
	var lines []string
	for _, p := range plans {
		var result string
		switch position := p.Tip.GetLastPosition(); {
		case p.Tip.IsClosed():
			result = "it is closed, and all of its records are recovered. Submit the revocations again"
		case !p.Tip.HasOneSeat() && slices.ContainsFunc(p.Collection.ListMembershipChanges(), func(m *ledger.MembershipChange) bool { return m.Closes }):
			result = fmt.Sprintf("the stores reach position %d, which precedes its closure. It may not answer again, but \"cordon backup export\" reads it", position)
		case !p.Tip.HasOneSeat():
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
