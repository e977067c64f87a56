# A removed member's restored orderers never became ready

**Found by** a model-run test of restores.

**How it showed.** The member lost its site before it had closed its copy. After the restore, its closure stayed pending, every read timed out, and a second restore changed nothing.

**Cause.** Restored voters need a partner as a witness, and none answers a removed member. Only a restart helps, which needed a closed log, and closing it needed those voters.

**Fix.** If the company has approved a closure without other approvers, and too few voters have their records, the restart's block carries that closure. The copy counts as closed by a minority, even of two members, since it may lack their blocks.
The plan first excludes that a dependent has read a height that the restart uses again.

**Rejected.** Resetting the votes without a restart would use positions twice. The rule cannot wait for format 4, since a stalled log commits no format change. No existing block replays differently, and no other company sees the new one.

**Cost.** The operator restores twice if the closure was not approved before the backups. Version 0.3.0 cannot read the block, which the command says.

**Tests.** `TestRestartCarriesAClosureUnlessADependentMayHaveReadOn`, `TestRestartOfSharedLogIsAClosureByOneMember`, `TestOnlyLeavingMemberAcceptsItsRestartOfSharedCollection`.
