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

**Fourth fix.** A client with an older profile still sent its submissions to the retired machine if it reached that one first, or only that one.
It now uses no connection before f+1 orderers of the cluster have completed a handshake, and sends nothing on one whose certificate a later handshake has retired
(`TestClientSendsNothingBeforeHandshakeWithHonestOrderer`). A stolen key counts against f, so one of those orderers is honest. The cost is that a client which reaches only f orderers cannot start.

| Option | Verdict |
|---|---|
| Wait for 2f+1 | Tried. A client that reaches two of four orderers of a working cluster then fails, and so did `TestDefaultClientSendsNothingToRetiredKey` |
| Store the generations beside the profile | Rejected: that directory is often read-only, and each start learns them anyway |

**The limit.** Until the honest orderers have their update, and at a partner that none of them reaches, every handshake is the same as before the replacement.
The old key then counts as that orderer, which is one of the f faults. An independent model-written review added that more than f stolen retired keys pass the quorum
of a profile that predates all of them, so profiles must still be reissued.

**Cost.** Replacing a filter takes an update of the company's nodes, and replacing an executor one more of the executors.
A manifest shows which nodes were replaced. A cluster that has replaced an orderer keeps idle connections to all partners' orderers.

**Tests.** `TestReplacementRetiresCertificateInPeerConfiguration`, `TestPartnerRefusesRetiredCertificateAfterRestart`,
`TestUpgradeRetiresReplacedCertificateOfGeneration0`, `TestPartnerLearnsOfRetiredCertificateFromAnotherOrderer`,
`TestClientLearnsOfRetiredCertificateFromAnotherOrderer`.
`TestOneHandshakeRevealsNoRetirement` asserts the limit.
