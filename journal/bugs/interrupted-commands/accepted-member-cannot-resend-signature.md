# A member could not resend its signature after `accept`

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** A signature was encrypted to a message key that its recipient had replaced. The sender had accepted,
so `sign` refused to write another, and the collection never started.

**Cause.** `Sign` used the manifests of the last `propose`, and covered only pending collections.

**Fix.** `Sign` takes newer manifests first. A signature file covers every shared collection, and a repeated `sign`
writes it again without needing the proposals.

**Cost.** A signature file grows by one signature for each accepted collection, within its padding.

**Tests.** `TestLostSignatureIsResent`.
