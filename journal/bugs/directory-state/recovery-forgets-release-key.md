# A recovery forgot a release key that the cluster used

**Found by** a model-run test of the operator's tools.

**How it showed.** The directory was lost after one orderer had applied the end of a resharing. After `company recover`, that orderer and the new executor refused every update, and a second resharing reused the key's generation.

**Cause.** The recovery took release keys only from f+1 agreeing nodes, but one orderer suffices to switch the cluster.

**Fix.** It takes the latest certificate of any node, with the share keys that the certificate's digest covers.

**Cost.** None known.

**Test.** `TestRecoveryAdoptsReleaseKeyOfSingleOrderer`.
