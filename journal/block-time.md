# Block time after a clock error

## Problem

Timestamps had to increase. If a quorum's clocks ran ahead for one block, every submission was `expired` until real time
caught up. With an error of years, no credential would have been valid again, and a client's step debt was never repaid.

## Options

They were compared by argument, and only the last was built.

| Option | Why not |
|---|---|
| Keep the timestamp, and let the SDK sign a later expiry | Credentials, contracts and step debt keep the wrong time |
| Limit each block's step | An idle collection's time falls behind without bound, so expired credentials stay valid |
| Step back, with no other change | A jump ahead discards outcomes, and after the step back a replayed copy executes again |
| Step back, above a floor that trails by a day | It gives at most once, but an error that lasts a day is permanent. A copy that `GetOutcome` has shown to be expired can execute after all |
| Step back into a new clock era, and measure retention in log time (chosen) | |

## Costs

- After a step back, each new client process spends one round trip per collection to learn the era.
- A collection with fewer than one block in 10 minutes keeps its outcomes for a number of blocks, not for a day.
- `ctx.time` is no longer monotonic. Clocks that are wrongly set *back* now move block time too, and for that long an expired
  credential is valid again. A revocation does not depend on time.

The first version missed that the SDK compared a contract version's timestamp with its own clock, to decide whether a retry may
have been encoded for the previous version. A model-written review showed a double application. The SDK now compares log times.
