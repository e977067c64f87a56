# An earlier consortium's `data.certificates` shut out a new partner

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** A partner replaced two orderers, and the companies then provisioned a new consortium on the same
machines. Its shared collection gave no receipt.

**Cause.** The file of the partners' certificate generations, which outlasts `data/`, was keyed by node ID alone.

**Fix.** Each key also has the hash of the partner's TLS authority.

**Cost.** None. No released version wrote the file.

**Tests.** `TestPartnerIgnoresGenerationsOfEarlierConsortium`.
