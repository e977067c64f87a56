// Package flowcontrol keeps a collection's log from outrunning the cluster that executes it.
//
// Orderers cannot see what a transaction costs, and executors report nothing. The only input from behind the firewall is
// the time of each release. One rule reads it (window): unanswered work is limited to what the executors answer in
// TargetLatency. Three parts act on the log:
//
//   - An origin holds the submissions beyond its cluster's CreditWindow in an AdmissionQueue, which is fair among
//     clients and computes each connection's share.
//   - A faulty origin skips that queue, so voters delay their votes while a cluster's backlog exceeds several windows (Slowdown).
//   - Most of a small block's cost is fixed, so each collection's Schedule sets an interval between its blocks. A cluster
//     requests a longer one for a collection whose releases are late (releaseInterval), and for all of its collections
//     while its orderers lack CPU time (Budget).
//
// Invariants:
//   - A firewall latency up to timing.MaxUsualReleaseDelay holds no work, and a constant latency never shrinks a window.
//   - A window, a slowdown and a releaseInterval depend on the blocks and releases of one collection only. Shares go only to the company's own clients.
//   - A cluster that has measured no delay sends other orderers nothing.
//   - f faulty orderers per cluster can neither impose an interval or a slowdown by their requests nor prevent one.
//   - An interval that an honest leader obeys has been sent to every voter by f+1 honest orderers of one cluster.
//   - No interval or vote delay exceeds MaxInterval, so no collection is starved.
//
// See docs/internals/flow-control.md.
package flowcontrol
