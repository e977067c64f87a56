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

**Second fix.** A certificate that v0.1.0 replaced has the same generation as its successor, so the upgrade raises that of every executor,
every filter and each replaced orderer. A partner learned a generation only from the new machine, and its orderers without a seat never
did. An orderer's certificate now lists all of its company's orderers' generations, a cluster that has replaced an orderer connects to all
partners' orderers, and those close a connection whose certificate they learn to be retired.

**Third fix.** A client learns those generations too, for the life of its process, and takes no further message from a retired certificate.

**Still open.** A client with an older profile, or a partner, accepts the retired certificate until it has connected to an updated orderer.
The handshake that such a party sees is the same as before the replacement, so only a short certificate lifetime could refuse it.

**Cost.** Replacing a filter takes an update of the company's nodes, and replacing an executor one more of the executors.
A manifest shows which nodes were replaced. A cluster that has replaced an orderer keeps idle connections to all partners' orderers.

**Tests.** `TestReplacementRetiresCertificateInPeerConfiguration`, `TestPartnerRefusesRetiredCertificateAfterRestart`,
`TestUpgradeRetiresReplacedCertificateOfGeneration0`, `TestPartnerLearnsOfRetiredCertificateFromAnotherOrderer`,
`TestClientLearnsOfRetiredCertificateFromAnotherOrderer`.
`TestKnownBugRetiredCertificateIsAcceptedWithOlderDirectory` is the expected failure.
