# Blocks of v0.1.0 replayed with other results

- **Found by:** an independent model-run test of the upgrade (the slice), and a model-written differential test (the others).
  None of the three was in a release.
- **Symptom:** An executor that was behind at the upgrade replayed a call that had sliced `None`, and exited with
  `stored state differs from the cluster's stable checkpoint`.

| Cause | Fix | Test |
|---|---|---|
| [Charging a slice early](../unbounded-work/slice-before-charge.md) inserted a call at the bracket. The slice instruction inherits the last position, so the column in the recorded message changed | The call has no position | `TestFailedSlicesHaveTheResultsOfFormat1`, with the output of v0.1.0 |
| `replace` checked the type of its replacement before it charged for the occurrences, so a failing call used fewer steps | The earlier order | `TestFailedReplaceHasTheStepsOfFormat1` |
| The filter that hides an approval's later fields from format 1 stopped at framing that the generated decoder accepts, such as a mismatched group. A crafted approval that had applied became malformed | The filter delimits fields as that decoder does | `TestFormat1IgnoresLaterApprovalFieldsAfterIrregularFraming` |

The differential test, which is not in the repository, ran the same inputs through `internal/contract` of 834a111 and through
the current package under format 1. It compared results, messages, steps, writes and manifests.

| Inputs | Differences before | After |
|---|---|---|
| 192,000 random contracts, 83% of which do not apply | 4,549 | 0 |
| 48,000 encoded transactions, some with irregular framing | 1,762 | 0 |
| 65,171 combinations of a function, a slice or an operator with edge values | not run | 0 |

It does not cover the executor's own rules, such as budgets and outcome records.

- **Cost:** None.
