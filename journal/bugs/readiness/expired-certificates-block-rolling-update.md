# `node apply` forbade the updates that end a certificate outage

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** After a running cluster's certificates expired, `apply` timed out at the first orderer and said to
update no other node.

**Cause.** It waited for a quorum, which needs 2f+1 updated orderers.

**Fix.** At an orderer whose certificate had expired, `apply` waits only for the reload and a connection to a filter,
and says to update the remaining orderers.

**Cost.** At such an orderer `apply` does not confirm that its collections have resumed.

**Tests.** `TestOrdererWithExpiredCertificateWaitsForNoQuorum`.
