# During an overload, a copy timed out in its queue, and its member then fetched the body four times

**Found by** `TestCollectionsOnOneUplinkRecoverFromOverload`, after a change of the simulated keys had moved the leaders.
It showed that the [fix for several collections](congestion-stalls-several-collections.md) was incomplete.

**Symptom.** With three of four seeds, 26 to 33 of 198 puts were unanswered 40 s after the overload. No data was lost.

**Cause.** The timeout of a copy that the quorum does not need included its wait in the queue. The member with the longest queue
therefore lacked ordered bodies, although its links were as fast as the others. Its voters fetched whole blocks over the
overloaded uplink, and leaders changed. After a leader change, a batch's last copy could also wait behind its collection's
whole backlog, while other members hold their early copies back for only 20 s.

**Fix.** The timeout starts again when a link takes the copy. A last copy precedes its collection's uploads that have not started.

**Measurements.** With the same seeds, no put is unanswered, and the uplinks carry 91 to 92 MiB for 84 MiB of values, instead of 111 to 220.

**Cost.** A slow or faulty member can delay the offer of a batch until 3 times the quorum's upload time has passed, instead of 1.5 times.

**Tests.** That test and `TestLastCopyPrecedesUploadsThatHaveNotStarted` fail without the fix.
