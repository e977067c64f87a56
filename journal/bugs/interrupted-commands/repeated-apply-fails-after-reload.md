# A repeated `apply` failed if the node had loaded the interrupted update

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** `apply` was killed after it had replaced `config.json`, and the node restarted. The repetition exited with 1.

**Cause.** It could not tell that update from a kept copy of one, which it must refuse.

**Fix.** `apply` creates `pending-reload.json` in the update's directory before it replaces `config.json`. An earlier copy lacks that file.

**Cost.** One more small write per update.

**Test.** `TestOperationsRepeatedApplyFinishesLoadedUpdate`.
