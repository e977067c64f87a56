# Two gaps in the rate limit of steps (open)

**Superseded** by [declared steps](../../declared-steps.md), from format 3. The tests named here were replaced.

A model-written review of the code found them. They cause delays only. Each attempt below removed the violation in its test, and was
discarded because it caused a worse bug.

## The rates of several keys add up

The test is `TestKnownBugSeveralKeysExceedTheStepRate`. A company issues names as freely as keys, so only a debt per company bounds the sum.

- **Attempt:** One debt per company in place of the keys', with three times their rate and burst.
- **Result:** Four keys sent an endless call in each of 20 blocks, 100 ms apart. Of a fifth key's calls of 15,000 steps, 2 of 20 applied
  in either kind of section, against 20 of 20 before. Flooding keys would starve their company's other clients, where they now slow them.
- **Not tried:** Dividing a company's rate among its active keys.

## Free steps add no debt

The test is `TestKnownBugFreeStepsExceedTheRateLimit`. Any bound on them contradicts the promise that every transaction gets 4,000 steps.

- **Attempt:** Charge all steps, load the debt for every call of a shard section, and stop every call of a client in debt.
- **Result:** Of 3,400 small valid calls of one key at one log time, 2,015 applied in shard sections. All 3,400 applied in cross sections, whose
  calls declare no debt above 64, so the limit bound only honest clients. `TestClientStepsAreBoundedOverTime` failed, since it requires the promise.
- **Not tried:** A second debt that the replying shard charges after each cross section. It needs a charge marker for every call, or an orderer's
  replays would stop all calls of a client.
