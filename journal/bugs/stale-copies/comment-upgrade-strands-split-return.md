# After an upgrade that added a comment, a closed source returned no goods

**Found by** a model-run test of [the client's check of routes](versions-of-closed-copies-send-goods-twice.md#an-upgrade-in-flight), which had caused it.

**How it showed.** `on_verdict` returned half of a lot to each of two members. After an upgrade and a joint closure, both relays refused the verdict, and claimed that its route had changed.

**Cause.** The check required one signer of all channels that the versions declare, even if every version sent the same.

**Fix.** The client runs the handler of each version. If none reads, and all send the same channels, names and data, it does not matter which version another copy has.
Comparing the declarations would not do: two versions can declare both channels, and each send everything on another.

**Cost.** One local run of the handler for each version since the message. An upgrade that changes only the data still stops the verdict, since the shares of two versions need not add up.

**Test.** `TestClosedCopyAppliesVerdictAfterUpgradeThatSendsTheSame`.
