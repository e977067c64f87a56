# A second bundle after `company recover` had a partner's retired key

**Found by** an independent model-run test, as a lead, and reproduced in a Go test.

**How it showed.** `bundle --reuse-keys` succeeded, although the directory lacked a partner's replacement that the node already had.

**Cause.** It compared only the revisions. A recovered directory has the nodes' revision, but the partners' manifests of its backup.

**Fix.** Until the next update, the command checks the manifests as `node apply` does.

**Elsewhere.** A repeated `recover` is refused on purpose, and changes nothing. Its error now says that the directory is already recovered.

A later independent model-run test showed that a partner's old addresses still returned, which stopped the shared collection. The command now
compares those too (`TestSecondBundleAfterRecoveryKeepsPartnersAddress`).

A third test found the same in `replace-node`. `recover` now records each partner's address on which f+1 orderers with a later revision than
the backup's agree. Those take precedence over the backup's manifest until the directory takes another one of that partner, or writes an update
with `--exchange`. The manual's update after a recovery therefore still uses the manifests.

**Failed attempt.** Taking the addresses from the last exchange directory (cd15a8b) was undone: it also took those that a partner had published
and did not use yet, and missed a replacement after a resharing.

**Cost.** A bundle whose directory lacks a partner's replacement needs an update first. `company.json` has another optional field.

**Tests.** `TestSecondBundleAfterRecoveryKeepsPartnersReplacement` and `TestReplacementAfterRecoveryKeepsPartnersAddress` fail without their fixes.

**Regression.** An independent model-run test showed that the orderers' addresses also replaced those of a manifest that was added between the
restore and `recover`. A manifest whose new addresses no plan has used now stays (`TestRecoveryKeepsManifestAddedToRestoredDirectory`).

An independent model-run test also restored the exchange directory together with the company directory. An update without `--exchange` then took
the partner's old address from there. It now ignores a manifest from before the recovery that contradicts the orderers, and warns (`TestStaleManifestKeepsRecoveredAddress`).
