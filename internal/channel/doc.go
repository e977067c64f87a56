// Package channel identifies the channels between contracts of different collections, and their messages. It also builds
// and verifies the attestations by which a company that is a member of both collections vouches for a message or a verdict.
//
// Nothing that crosses a channel names a collection, a contract or a position. Every check is a pure function of the
// channel's declaration and of the company's authority key, so all members of a collection reach the same result.
// journal/transfers.md has the safety argument.
package channel
