# The command line misread bounds and options

**Found by** an independent model-run test of the clients.

**Symptom.** `--min 0100` was 64. `transfer cash 5 payee min=0` also paid the key `min=0`.

**Cause.** pflag parses integers with base 0. A list of destinations took every word that was not a trailing option of
its operation.

**Fix.** Every integer flag is decimal. A destination that starts with `from=`, `min=` or `max=`, ends with a comma, or
ends with a comma and the name of an operation is an error. So is a repeated option.

**Cost.** Such destinations need `cordon tx --file`. Flags take no hexadecimal.

**Test.** `TestArgumentsAreParsedExactlyOrRejected`. The original script passes.
