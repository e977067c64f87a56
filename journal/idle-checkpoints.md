# Checkpoints of idle collections

**Problem.** A filter holds a collection's blocks until the next checkpoint, up to 20 MiB. A collection that becomes idle never
reaches it, so a hub's filters could keep gigabytes for collections that nobody uses. We read this in the code, and did not measure it.

**Decision.** An empty block at least 5 s after its parent causes a checkpoint. The flag follows from the two headers, so no request
needs a signature, and a faulty leader causes at most one such checkpoint per 5 s of block time. The first block of a term is empty too,
so voters that replace a silent leader need no further rule.

**Rejected on paper.**

- A checkpoint that f+1 orderers request outside the log. Each checkpoint takes a number in the sequence of releases, which executors derive from the log alone.
- A fixed number of reserves in the firewall, for which collections wait. A collection that lacks a quorum cannot order its checkpoint, and would keep
  its reserve. One partner's outage would then stop collections without that partner. The worst case of a filter's memory therefore still grows with its collections.
