# A voter without links to the partners stayed ready

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A firewall rule cut one orderer off from the partner's four. Every node was ready, so the operator stopped another orderer.
The shared collection then made 5 writes in 40 s instead of about 190, with 33 leader changes.

**Cause.** Readiness required only links within the company, since a partner's outage must not make a node unready. The cut-off voter learned terms and blocks from its peers, too late for its votes to count.

**Fix.** A voter whose links to the partners allow no quorum asks its cluster every 2 s (`PartnerCheck`). Each peer then asks the partners' voters for their clocks, and answers whether enough have answered within 10 s.
The voter is not ready while over f peers say so. In a partner's outage none does, and no message is sent while all links work.

| Rejected | Why |
|---|---|
| Requiring the links | A partner's outage would make every voter unready |
| Taking a peer's connections as evidence | A paused partner keeps some connections and loses others |
| Taking commits as evidence | An idle collection has none |
| Forwarding proposals and votes for such a voter | It changes consensus, and was not tried |

**A partner that refuses one voter** looks the same as that voter's own network, and makes it unready. That needs a partner without which there is no quorum. Such a partner can already stop the collection, and keep every restarted
voter unready. The cause names the partner and the collection, which is all that a further stop puts at risk. `apply` does not wait for it, and it ends once the company has approved the closure.

**Cost.** While a partner is down, each voter sends 3f requests per affected collection every 2 s. Orderers of v0.3.0 take no part within the cluster, but do answer as partners.

**Tests.** `TestIdleVoterThatIsCutOffFromPartnerIsNotReady`. `TestPartnersOutageLeavesVotersReady` checks for false alarms.

The first version answered a check whose sender had meanwhile returned to v0.3.0, which does not know that message. Simulator seed 881106 found that, and `TestPartnerCheckOfRolledBackOrdererGetsNoAnswer` shows the fix.
