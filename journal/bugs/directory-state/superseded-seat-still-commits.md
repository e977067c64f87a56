# A voter accepted a seat that its company had superseded

**Found by** a model's reading of the code, and reproduced in a test of one cluster.

**Cause.** A voter verified only the signature. A faulty leader that had seen an earlier offer could commit a seat on a cluster, or with keys, that the company had since given up.

**Fix.** A later revision withdraws the earlier seats, as it does [a retention](replaced-retention-still-applies.md). The company's updated voters do not vote for them.

**Limit.** The limit of that fix applies too: from four members on, a quorum can omit the company. The later revision then still replaces that seat.

**Test.** `TestVoterAcceptsNoSeatThatItsCompanyHasSuperseded`.
