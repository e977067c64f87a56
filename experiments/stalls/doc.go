// Package stalls measures latency in the simulator, on separate machines that lose CPU time to other tenants.
//
// Links take 1 to 1.5 ms each way, and a sync or a pairing up to 1.4 ms. Each machine stalls independently.
// Events take no CPU time, so the results show the protocol's waits, and not what further blocks would cost.
//
//	go test ./experiments/stalls -run '^$' -bench . -benchtime 1x
//
// The results are in journal/waits.md.
package stalls
