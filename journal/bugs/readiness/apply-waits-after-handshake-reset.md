# `node apply` timed out if a proxy reset the connections to a crashed partner

**Found by** a model, by reading, and reproduced on real processes.

**How it showed.** A partner's orderers crashed during an orderer's reload, and a listener at their addresses reset each connection, as a proxy
does. `apply` timed out.

**Cause.** Only a refused or unanswered dial marked a peer as unresponsive, so the update could have caused the outage.

**Fix.** So does a connection that is reset or closed before the peer's certificate. The dialer has then sent nothing that an update changes. A later
reset still makes `apply` wait, since it can be a refusal of the new certificate.

**Test.** `TestOnlyResetBeforeCertificateMakesPeerUnresponsive` fails without the fix. On real processes, `apply` now succeeds.
