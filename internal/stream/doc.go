// Package stream turns best-effort messages into the reliable transfer of one
// collection's numbered entries: blocks by height, or releases by sequence number.
//
// The owner keeps the entries. A Sender tracks one receiver: it sends entries as
// they become available, within a window, and when acknowledgements stop it
// sends a Probe, whose answer tells it where to resume. A Receiver acknowledges
// to all of its senders. A stream with nothing unacknowledged sends nothing and
// runs no timer, and a slow receiver holds back no other.
//
// The streams of a firewall add to that. BlockSenders and BatchReceiver move batches
// ahead of their blocks, a Deferrer lets them share socket writes, and a ReleaseSender omits and repeats the bodies of bundles.
// Cache holds numbered entries, and a Quota bounds memory over all collections.
// docs/internals/firewall.md has the rules.
package stream
