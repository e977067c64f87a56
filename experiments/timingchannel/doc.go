// Package timingchannel measures how many bits per second a faulty executor and
// a faulty filter can send through the honest row of a firewall.
//
// The sender encodes known pseudorandom symbols, the receiver records arrival
// times, and the result is their mutual information times the symbol rate. Both
// share a clock, which is the best case for them. The figure is what these
// encodings achieve, and so a lower bound on the capacity.
//
//	go test ./experiments/timingchannel -run '^$' -bench 'Model|Simulated|Policies' -timeout 2h -v
//	go test ./experiments/timingchannel -run '^$' -bench 'Processes|Flood|Latency' -timeout 2h
//
// The results are in journal/timing-channel.md, journal/release-budget.md, journal/release-limit.md and journal/release-delay.md.
package timingchannel
