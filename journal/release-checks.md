# The reproducers, and the checks of the release

The reproducers are 116 model-written scripts outside this repository. Each once showed a bug of v0.1.0 or v0.2.0 on real processes.
A model that wrote none of the fixes ran them, and made the checks below.

## Ported reproducers

At c67f6f7b, 108 passed unchanged, and one timed out, as the end of this section describes. Seven stopped before their verdicts or needed a new command, and were ported. Two independent model-written reviews
read the ports, and found the first five as strict as their originals, or stricter.

| Scenario | Why it stopped | Port |
|---|---|---|
| 64 contracts are retired, and another is installed | An empty source no longer retires | `cordon contract retire` |
| A withdrawn proposal is read by its digest | The same | The same |
| Writes share a gateway with reads that wait for a dependency, in a partitioned cluster | An untagged idempotency key may wait for the partitioned shard | The keys have their records' `{tag}` |
| Three members upgrade from v0.1.0 after the fourth has left | `company update` now refuses | All three refusals must name the collection and the member, and write nothing. Every collection must still commit, also after a return to the directories' backups, an update and a restart with v0.1.0 |
| A profile reads a collection that was created after it | The SDK no longer lets a narrow profile lend its connections to a wider one | A current profile lends them, and must itself read the record. The executors must refuse the earlier one as `unauthorized` |
| A cluster without the seat is restored from older backups, and a cross-shard read stops the other shard | The remedy is a new command | After the same steps, `cordon company restore` must ask for consent to the loss. Both shards must then have exactly the values of the recovered position, and commit together |
| During an executor's replacement, both survivors return to their earlier configurations | A write between those steps timed out | That write may time out, and the one after the last step must now succeed. Neither survivor may refuse its update, as before |

**The last two are not as strict.**

- The restored cluster's port is a replacement. The original requires that the other shard answers without any further step, and it still fails. The port checks only the documented
  remedy, which also loses that shard's later writes.
- The survivors' port is weaker by one write, which is a cost of [the new release key](release-key-replacement.md). v0.2.0 kept signing with the old shares. Now only one executor has a
  share of the new key until the replacement's last update, and `cordon status` exits with 1 meanwhile. Two old configurations exceed g=1. With one, the unchanged script passes.

**One more has a loosened limit.** It sends ten events of 2 MB to 250 feeds, and waits 150 s for all of them. It timed out in all three runs, at load averages of 250 to 500 on 32 cores.
Its port instead waits until 60 s after the last event. No feed closed, and the last ended after 317 s. A model-written review found it as strict about closed feeds, but not about time.

## Reproducers that no longer run

Ten scripts depend on files, messages or signatures of v0.1.0. Each was read beside the tests that replace it.

| Scenario | Tests | Why they are as strict |
|---|---|---|
| After a rotation, a client with an older profile writes, and the retired secret decrypts an orderer's files | `TestDefaultClientSendsNothingToRetiredKey`, `TestOldProfileSendsNothingToRetiredKey`, `TestRetiredKeyOpensNothingNew` | They inspect every submission, not only the stored ones, also with a lying and a lagging orderer. The last tries the retired secret |
| A delayed copy of an approval executes after its confirmed withdrawal | `TestDelayedApprovalChangesNothingAfterALaterOne`, `TestApprovalNamesThePositionAtWhichItBegan` | The delay is certain, where the script needed up to six trials. The manifest must not change at all, in six orders |
| A damaged store writes into the directory that replaces it | `TestCorruptStoreCreatesNoFileInItsSuccessor` | A real process creates a file in that interval. It must restart with one quarantine, and without the file |
| A replaced executor returns, and another shard sends it a later record | `TestReplacementRetiresCertificateInPeerConfiguration` | Its certificate must fail the handshake's check under each peer's stored configuration, without any earlier link, and after a routine update. **It lacked another shard's executor, which was added.** It fails if that one gets no update |
| A client learns the length of a value outside its scope from the load budget | `TestKeyOutsideTheScopeIsNeitherLoadedNorPrefetched` | No such key is loaded, so none is charged. **It covered only format 2, and now also format 3** |
| A case of 100 packs can be packed, but neither shipped nor unpacked | `TestStepsConserveStock` | 81 are refused, the same 80 then reach the distributor, and an unshipped case returns to stock |
| A case ships twice, without being packed, or with packs that never existed | `TestStepsConserveStock` | Each of the three must be refused, on real processes |
| A lot is made from an order, or a case unpacked from a shipment, in a collection that does not protect it | `test_unprotected_order_is_not_trusted` and `test_unprotected_shipment_is_not_trusted` in `TestContracts` | The same two forged records, and the refusal's text |
| A maker's client without the role `quality` retracts a recall from a partner's trace | `TestTraceTakesRecallsFromTheContract` | Such a client retracts every event of the lot and of the pack, and both companies' traces must show the recall |
| A reservation is repeated after a timeout | `test_repeated_reservation_counts_once` in `TestContracts` | Each repetition executes, and the totals must be exact. `ReserveDoses` only passes its arguments to that function |

## Results

The machine had 32 cores, and other jobs kept its load average between 170 and 550. The promise checks shared 8 of those cores, mostly with one or two other deployments.
After a76d0d23, the nodes changed only in d76e4f6a, and the SDK only in 2ef654e6, which concerns pages that reach a retention or an addition.

| Check | Commit | Result |
|---|---|---|
| All 116 reproducers, with the seven ports | a76d0d23 | 113 passed, and none showed its bug. Three stopped before their verdicts |
| Those three again, one at a time | aedb1621 | Two passed: a load had exceeded its 100 s, and an approval had not been sent before its outage. The third is the one with 250 feeds |
| `go test ./test/compatibility`, which opens and upgrades the data of both releases | 2ef654e6 | Passed |
| A script that starts three companies with two shards on the program of 834a111, follows the manual, and approves format 3 | aedb1621 | Passed. Records, a history, a dependency read and retried payments were right in both later formats |
| `go test ./test/operations -run 'RollingUpgrade\|DevUpUpgrades'`, from 315a6fc | 2ef654e6 | Passed |
| `go test ./test/promises -seed N`, for N from 1 to 5 | a76d0d23 with the extended check | No violation |
| `go test ./test/promises -run UnderFaults -all-rounds` | Before the fix in a76d0d23 | No violation in 90,057 calls and 19,183 queries, while 62 Byzantine variants acted |
| The same with `-seed 37` | aedb1621 | **Timed out** in minute 16, in the round `orderer-disks`, so its record was not checked. After 90 s an emptied orderer still lacked 2,159 of 14,605 blocks. It was ready seconds later |
| The same again | e8da88a9 | Stopped for lack of time after 31 of 32 rounds, `orderer-disks` among them, so its record was not checked |
| `-all-rounds` with the default seed, in `.ci/run` | e8da88a9 | Passed in 567 s. Another model ran it |
| `go test ./test/promises -run MemberChanges -member-changes` | Six runs, the last with the code of f2d22a6c | **None passed**, although the last had no violation in 32,367 calls and 6,887 queries. See below |

The first four runs with `-member-changes` found three of the [bugs](promise-check.md#format-3), and gaps in the model. The fourth had one violation in 27,545 calls, which 2ef654e6 fixes.
In the fifth, a power loss took 102 s. A worker gave up an unknown write after 60 s, and the replay diverged by exactly that write's amount. Workers now keep resolving.

**Open, in the test.** In the sixth, the feed's follower fell behind the retention of 30 s. The checker accepted each `history_pruned` as due, but the last step requires that the feed completes,
and so the later changes were never read through it. The follower should resume at the earliest position that the error names.

## On a quiet machine

These ran once each on 32 cores, with the code of 6407823d. The last two ran at the same time.

| Check | Result |
|---|---|
| `CI=true bash .ci/run`, uncached in a fresh clone; other jobs ran during its first 10 minutes | Passed in 20 minutes, as it had in 22 at e8da88a9 |
| `go test ./test/promises -run MemberChanges -member-changes` | Passed, with no violation in 25,778 calls and 3,759 queries. The gap in its follower remains |
| The unchanged reproducer with 250 feeds | Passed |
