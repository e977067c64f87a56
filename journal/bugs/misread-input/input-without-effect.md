# Three inputs succeeded, and had no effect

**Found by** a model-run trial of applications, on the real programs.

| Input | Symptom | Cause | Fix |
|---|---|---|---|
| `cordon import` into a running development collection | It printed `Imported`, loaded nothing, and the executors refused the next update | The directory lacked the genesis roots, like a recovered one, which accepts any records | `dev up` stores the roots. A directory that lacks them warns that the import adds no record |
| `PROTECTED_PREFIX = [...]` | The contract installed, and protected nothing | Any global is valid | The SDK and `contract test` refuse a name within three edits of an absent list, or an unused one that starts like it. Executors do not, so no format is needed |
| A scan's bound without its prefix | No records, or all of them | Bounds are whole keys | The query is invalid. Such a bound excludes every key or none, so no useful scan is lost |

**Tests.** `TestPreparedCollectionAcceptsOnlyTheImportOfItsOwnRecords`, `TestMisspelledListOfPrefixesIsNotApproved` and `TestScanBoundWithoutThePrefixIsInvalid`.
