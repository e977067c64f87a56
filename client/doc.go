// Package client is the Go SDK of a Cordon ledger.
//
//	ledger, err := client.Open("maker.json")
//	...
//	defer ledger.Close()
//	receipt, err := ledger.Submit(ctx, client.Transaction{
//		Collection: "maker",
//		Operations: []client.Operation{client.Transfer("stock/basel", 5, "stock/lyon")},
//	})
//
// A transaction ends in one of four ways:
//   - applied: a Receipt with StatusApplied. Final.
//   - refused: a Receipt with StatusRefused, and a nil error. Final; nothing changed.
//   - not sent: a *NotSentError. No byte of it left this call.
//   - unknown: an *UnknownError. It may have applied, or may still; see Client.Resolve.
//
// Only a reply that carries the threshold signature of the company's executors
// becomes a Receipt. Retries and failover are automatic, and a transaction
// executes at most once.
//
// # Retries and failover
//
// The client retries until the context ends. A submission expires one minute after it is signed, so the
// machine's clock must not be further behind the orderers' than that. A later retry is signed again.
// A submission that reads a dependency and writes nothing expires after five minutes.
//
// A process sends a collection's submissions to one orderer of each shard, and spreads them only under
// heavy load. It moves to the next orderer if a connection breaks, or if the orderer is silent, answers
// pings later than its peers, rejects a submission or sends an invalid receipt. It gives up early only if
// f+1 orderers, and so an honest one, report a cause that no retry removes. An idle client sends nothing.
//
// If executors report that a transaction did not fit the budgets of its block, the client sends it again
// in smaller submissions. It repeats a transaction only a few times after "expired", "dependency_pending"
// or "wrong_key_epoch", because a wrong clock or a missing update needs an operator.
//
// # Batching and overload
//
// Transactions of one identity that wait together for one shard share a signature, if they need the same
// credential and read the same dependencies. An idle client sends at once, and a busy one collects
// transactions for a small fraction of the current latency.
//
// Each shard of each collection has its own queue and window, so an overloaded shard delays no other. The
// orderers state the size of the window with their receipts. Dependency reads have a second window, so those that wait for a lag delay no transaction without a read.
// Transactions of similar size leave oldest first, and small ones pass a backlog of large ones.
// A transaction is signed only when the window admits it, so that it does not expire in the queue. On a slow
// link, the client holds back a transaction that would spend most of its timeout behind others. That
// transaction then ends as not sent, instead of unknown.
//
// The constants of these heuristics stand beside their code, in retry.go, selector.go, ping.go, window.go,
// byte_window.go, queue.go and packing.go.
package client
