# How a commit reaches the rest of a company

**Problem.** One cluster of each member votes on a collection. The member's other orderers, its filters and its executors
(40 nodes at 4 shards) must each verify that a block is committed, because any sender may lie. A voter in another
collection must also know that its own company *holds* a block before it accepts that block as a dependency.

## Options

| Option | Signatures per check | Problems |
|---|---|---|
| Pass the finalization certificate on | 3 at one company, 6 at two, 18 at eight | A block that commits as the ancestor of a finalized one has no certificate of its own. Filters and executors need every member's keys. A certificate does not show that this company holds the data |
| Every orderer attests to its own filters, which collect f+1 | 2, but each follower first checks the certificate and signs | A follower that hears from one faulty orderer still cannot tell whether its company holds the block |
| **The seat's orderers attest to each other; f+1 attestations travel with the block** | 2 at any committee size | One more hop inside the cluster |

The first two were rejected on paper, by counting verifications at the measured 24 to 33 µs each: about 10 cores for the
first at 40,000 tx/s on one machine. Only the third was built.

## Result

An orderer attests once a block is committed and on its disk. The proof has one form for every block, and means exactly
"committed and held by this company". Filters and executors know no other company's orderer keys. Stable checkpoints use
the same form, which lets a restarted filter resume from a number that no single neighbour can inflate.

Checking these two signatures is still among the largest fixed costs. With 352 processes on 32 cores at 10,000 tx/s it
took 2.0 cores, at about 48 µs a signature: twice the unit cost, since every process runs with cold caches.

## A wrong guess

The first design had certified releases travel back to the executors, so that one which skips blocks by state transfer could still
supply an earlier bundle. That costs each executor a pairing per bundle. Putting the bundle inside the hash-chained block
record removed the need: any executor that holds the record can sign its share again.
