# A replaced node's certificate worked again after a restart or update

**Found by.** A model-written review; an independent model-run test reproduced it on real processes.

**How it showed.** A replaced executor was started at its address while its replacement was stopped. After a routine
update its peers linked to it and served it state.

**Cause.** Only a link's memory of the newest certificate refused the old one.

**Fix.** A node's certificate has a generation, which increases when the node is replaced. The company's entry in every
directory lists the generation of each replaced node, and every TLS handshake refuses a lower one. `finish-reshare` writes
updates for the other executors too, and `replace-node` writes updates for a filter too. A partner gets no update, so its
orderers store the highest generation that they have seen. A minimum issue time was rejected on paper, because it depends
on the clock of the company's machine.

**Cost.** Replacing a filter takes an update of the company's nodes, and replacing an executor one more of the executors.
A manifest shows which nodes were replaced. A certificate that v0.1.0 replaced has the same generation as its successor,
so such an orderer or filter must be replaced once more. The upgrade retires those of executors.

**Tests.** `TestReplacementRetiresCertificateInPeerConfiguration`, `TestPartnerRefusesRetiredCertificateAfterRestart`.
