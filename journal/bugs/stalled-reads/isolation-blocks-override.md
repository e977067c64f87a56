# A company that is cut off can neither use the example's override nor trace a recall

**Found** by a model-run test of the example with four members. It was a regression from v0.3.0, which no release had.

**Symptom.** While a hospital's orderers reached no partner, `dispense` with `override_reason` ended as `unknown`, and the message blamed an `after` that nobody had given.
`trace` failed after 60 s, although the hospital held the recall.

**Cause.** [The fix for stale reads](isolated-member-reads-stale-position.md) made every dependency read wait during an isolation. The manual of v0.3.0 promised that such transactions succeed with old data,
and the example relies on that. Its test of an outage had two members, for which no read waits.

**Fix.** In format 4, a read waits unless its envelope allows stale data. The SDK sets that for a context from `WithStaleReads`, the commands for `--allow-stale`, and the gateway for `allow_stale`.
The example uses it for overrides, including the delivery of a case, and for its view, which reads at fixed positions. The message for `minimum_not_reached` names the isolation and the flag.

No envelope of format 3 can choose, so no read of format 3 waits. An origin rejects the flag there, because orderers of v0.3.0 would summarize its batch differently.
The flag has its own extension message: in `EnvelopeExtension`, a malformed value would change how a released format decodes the other fields.

**Cost.** Format 3 again reads old positions during an isolation, as v0.3.0 does. After the approval of format 4, programs that rely on that need the flag. Orderers see which submissions have it.
A separate `cordon relay` does not set it, so its delivery of an override waits.

**Tests.** `TestOverrideAndTraceWhileAQuorumOfPartnersIsOffline`, `TestReadThatAllowsStaleDataPassesWaitingRead`, `TestIsolatedVoterAcceptsOnlyBlockWhoseReadsAllAllowStaleData`,
`TestAllowStaleReachesTheEnvelope`, and `TestIsolatedMemberReadsItsOwnPositionInFormat3` for the boundary.
