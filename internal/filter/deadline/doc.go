// Package deadline decides when a filter sends each certified release outward, within a hard limit on the information
// in those times. docs/internals/guarantees.md has the proof, and journal/release-limit.md the alternatives.
//
//	policy.go     the interfaces between the filter and a policy
//	scheduler.go  the policy of the product: which questions it asks about the inner side, and when
//	bucket.go     the token bucket that pays for every answer
//	predictor.go  the probabilities that set the price of an answer
//	delay.go      the time from a block's acceptance to its deadline
//	delays.go     which collections share a delay
//	fetch.go      the deadlines of requested bodies
//	grid.go       the times at which a decision may be made
//
// A value is secret if an inner neighbor can influence it, and otherwise public.
//
// Invariants:
//
//   - A secret is read only to compute the answer argument of bucket.reveal. Every other value, including
//     the time of each decision, is a function of public inputs and of the earlier results of reveal.
//   - A false result of reveal is always safe: it sends nothing, and shortens no delay.
//   - No release waits for a release of another collection. Collections share only the bucket, the predictors and one delay.
package deadline
