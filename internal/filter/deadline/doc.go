// Package deadline decides when a filter sends each certified release outward, within a hard limit on the information
// in those times. docs/internals/guarantees.md has the proof, and journal/release-delay.md and journal/release-margin.md the alternatives.
//
//	policy.go     the interfaces between the filter and a policy
//	scheduler.go  the policy of the product: the questions at deadlines, and the times of reviews
//	polls.go      the questions about late collections
//	delays.go     the public delays, and the questions that change them
//	estimator.go  which certification times count for which delay; secret
//	regret.go     which delay those times justify; secret
//	costs.go      what a delay would have cost in misses and in latency
//	groups.go     which collections one partner can slow down
//	bucket.go     the token bucket that pays for every answer
//	debts.go      how much of the bucket one partner may use
//	predictor.go  the probabilities that set the price of an answer
//	fetch.go      the deadlines of requested bodies
//	grid.go       the times at which a decision may be made
//
// A value is secret if an inner neighbor can influence it, and otherwise public.
//
// Invariants:
//
//   - A secret is read only to compute the answer argument of bucket.reveal. Every other value, including
//     the time of each decision, is a function of public inputs and of the earlier results of reveal.
//   - A false result of reveal is always safe: it sends no release that is not certified.
//   - A punctual release waits for no other collection. No one partner's collections delay a late one, raise the shared delay or empty the bucket.
package deadline
