# A survivor's retired configuration and the public transcript yielded its current shares

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** After a replacement, `node reshare` with a survivor's earlier `config.json` and `reshare.json` wrote that
survivor's current share. Shares of two generations could thus be combined. v0.1.0 did not have the bug.

**Cause.** The [fix for restored survivors](../directory-state/restored-survivor-lacks-share.md) derived the key that decrypts the sub-shares
from that configuration and the public request alone.

**Fix.** The derivation also takes a random salt. The survivor encrypts it, with the existing HPKE code, to a key that the company
directory generates for the request. `finish-reshare` decrypts the salts, and each survivor's updates carry its own.

**Cost.** New fields in the transcript, the updates and the directory. The old configuration together with the company directory
or a later update of the same executor still yields its shares, until the next resharing. Those files are secret, and a restored
survivor recovers from exactly these inputs. A survivor that is restored during step 2, after its first visit and before its
confirmation, needs a new `replace-executor`, as in v0.1.0.

**Tests.** `TestRetiredConfigAndTranscriptYieldNoShare`. `TestRestoredSurvivorRecoversItsNewShares` is unchanged.
