# Input is used exactly as given, or rejected

**Problem.** A `null` bound removed an overdraft limit, `"M_I_N"` was a field, a second `--role` replaced the first, and an
empty `PUT` approved a contract's retirement. Each library had a lenient default, and earlier fixes had listed single fields and flags.

**Decision.** Each kind of input has one check, and a test that walks all of its instances.

| Input | Check | Test | Further faults that it removed |
|---|---|---|---|
| Flags | `strictValue` | `TestEveryFlagValueIsUsedOrRejected` | `--node=` bundled all nodes. pflag read only the first line of `revoke --key "$(cat keys)"`. `--dir trial` without `--as` used `$CORDON_PROFILE` |
| JSON | `strictjson` | `TestEveryFieldOfEveryOperationIsUsedOrRejected` | Repeated and null fields of workloads and receipts |
| YAML | `yamlfile` | The errors of `specfile` | `null` was a company's name |
| Parameters and headers | `parseParameters`, `checkHeaders` | `TestEveryRouteRejectsInputThatItWouldIgnore` | `digest=` returned the installed source |
| Transaction IDs | `ParseTransactionID` | `TestTransactionIDIsParsedWholeOrRejected` | `all:7,all:8` meant 7. The gateway's `after` ignored the entries in brackets |

**Retirement** has its own request in the SDK, the command line and the gateway, since a truncated file is as likely as an omitted
body. The ledger still stores it as an empty source. An empty `PUT` of a record stays valid, because an empty value is an ordinary one.

**Equal JSON is the same call.** Normalizing the arguments in the SDK takes five lines, but changes the bytes of a retry. Python escapes
every non-ASCII character, so its call through a gateway of v0.2.0 and its retry through a newer one would differ. The refusal
`idempotency_key_reused` then advises a new key, which pays twice. Resending the original bytes after that refusal repairs only one
direction. The SDK therefore sends the same bytes as before, and executors of format 3 also compare a digest of the canonical form.
That form keeps the order of members and the difference between `1` and `1.0`, because a contract can observe both.
