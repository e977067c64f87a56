// Package filter is the firewall node. It passes committed blocks inward and
// threshold-signed releases outward, and has no collection key or durable state.
//
// Invariants:
//   - Each release goes outward in sequence order, rebuilt from the certified
//     statement, body and signature alone. Each has only one valid encoding.
//   - Every outward message is a function of outer traffic and certified
//     releases. An inner neighbor can influence only its timing.
//   - Outward messages leave only at fixed ticks of the local clock, in the
//     directory's order of collections, which coarsens that influence.
//   - The package deadline decides which releases and requested bodies leave at a tick. It limits the information
//     in those decisions, and nothing else that the outer side can see depends on the inner side.
//   - A block goes inward only with all of its batches cached. Only a stable checkpoint or the loss of a slot drops it.
//   - The stable checkpoint comes only from the outer side, and bounds both caches.
//   - Shares of different generations are never combined, and a share of a
//     generation that the filter does not accept is dropped without a report.
//   - Memory is bounded over all collections, and no collection waits forever for another's.
//     See quotas.go, slots.go and docs/internals/firewall.md.
//   - No release waits for a particular neighbor.
//
// A block passes through deliveries.go, with the help of sources.go and admission.go.
// A release passes through pending.go,
// verifier.go, certify.go, releases.go, backlog.go, bodies.go and tick.go.
// stable_checkpoint.go drops it, body_fetcher.go restores evicted bodies, and anomalies.go reports unusual neighbors.
package filter
