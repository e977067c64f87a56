// Package pagebudget bounds what the gateway's requests hold while they wait: bodies, results, and the pages of the SDK's iterators.
//
// Every wait is preemptible. While a Budget is short, it evicts requests that wait for a slow caller, and requests that
// wait for other nodes than the one which needs room. It evicts nothing otherwise. See journal/gateway-preemption.md.
package pagebudget
