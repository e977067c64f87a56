# Dependency vectors of a hub

**Problem.** A hub's private collection depends on every other collection of the hub. Each header had 2 bytes for an unread dependency and 10 for one that was added later,
and executors stored the vector twice more. A reply had every position that the collection had ever read, and a credential up to 128 IDs, in every submission.
The sizes of frames followed from those, so a collection could add only 128 dependencies.

**Decision.** A header lists the entries that have changed since the last self-contained header, and the first block after each checkpoint is one.
An envelope names the last position whose vector the client has. If that is at or after the header's base, the reply has only the header's entries.
`docs/internals/protocol.md` has the rules.

| Option | Result |
|---|---|
| Only raise the limit | At 1,000 added dependencies a header has 10 KB, against about 100 bytes with a delta |
| Omit the zero entries | Stateless, but the added IDs remain, and a hub eventually reads most of its collections |
| Add a dependency at its first read, without a change | Rejected on paper: a quorum could stall a member that lacks its update, and the vector still grows |
| A delta from the parent | A closure check or a retry would read up to 256 headers, and executors would need each entry's history to shorten a reply |
| A cumulative delta from the checkpoint's own header | A node that starts at a snapshot lacks that header |
| **A cumulative delta from the block after the checkpoint** | Chosen. Any header needs at most one other |
| The origin sends the vector once per connection | Rejected on paper: orderers do not know what a credential may read |

**Safety.** Voters check that a delta keeps its parent's base and indexes, so the base and every later ancestor resolve it to the same vector. The rules for
vectors then apply unchanged. An executor resolves only against an attested header. A wrong known position harms only its client, whose check of the commitment fails.

**What still grows.** A block that changes an entry copies the vector in memory, and executors and clients hash a new tree over the entries that a credential may read.
A credential lists the dependencies that were added after the descriptor, at 8 bytes each in every submission, up to about 1,000. A scoped profile avoids both.
A feed's page has the whole readable vector for each block.

An independent model-written review found no fault in the rules. It noted that the known position is in the clear, which the protocol page now says.
