# A filter that was replaced during a resharing certified nothing

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** A last-row filter was replaced before the last update of an executor's replacement. It was ready, but
once the row's other filter stopped, no transaction got a receipt.

**Cause.** Its bundle had only the new share keys, and the survivors signed only with their old shares.

**Fix.** The survivors sign with both; see
[journal/bugs/retired-keys/reshare-leaves-no-fault-tolerance.md](reshare-leaves-no-fault-tolerance.md).

**Cost.** None beyond that.

**Tests.** `TestReshareToleratesFaultBeforeLastUpdate`. `replace-node` now writes updates for a filter too, and applying
them removes the trigger. The reproducer was therefore ported to leave them unapplied.
