# The operator certificate expired without a warning

**Found by** a model-run test with advanced clocks.

**How it showed.** With certificates of one year, the status was clean on day 364, and called every orderer unreachable on day 366.

**Cause.** The status and the alerts checked only the nodes' certificates, and an update does not renew the operator's.

**Fix.** The status reports the operator host's certificate too, and `operator issue` writes its expiry into `alerts.yml` as a series for the existing rules.

**Cost.** None known.

**Test.** `TestOperatorCertificateIsReportedBeforeItExpires`.
