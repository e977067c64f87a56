// Package deadline decides when a filter sends each certified release outward. docs/internals/firewall.md has the rules, and
// journal/release-budget.md the alternatives.
//
//	policy.go     the interface that the filter and the experiments share
//	scheduler.go  the policy of the product, which connects the parts below
//	model.go      the delay of a block, as a function of its public sizes
//	queue.go      the rate at which an overloaded cluster's releases leave
//	grid.go       the times at which a release may leave
//	pauses.go     the intervals that the grid omits after a stall of the filter
//	meter.go      the information in missed deadlines
//	budget.go     the rate at which that information is allowed
//
// Invariants:
//
//   - The time of a certification affects nothing but Departure.MissCount, which the outer side observes anyway.
//     All state is a function of the blocks, of the times of their acceptance, and of earlier miss counts.
//   - No release waits for a release of another collection.
package deadline
