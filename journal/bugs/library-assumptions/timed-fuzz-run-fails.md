# Two timed fuzz runs failed without an input

**Found by** earlier runs of `FuzzKeyEncoding` and `FuzzContract`, once each. Neither message was kept.

**Reproduction.** 2 of 154 runs of `FuzzKeyEncoding` with `-fuzztime 3s` failed as the time ended, with `context deadline exceeded` and no
saved input. So did 11 of 600 runs of a fuzz target with an empty body, with `-fuzztime 200ms`. Both used Go 1.26.8 on a busy machine.

**Cause.** Go's fuzzer sometimes reports its own deadline as a failure. That the two earlier failures had this cause is an inference
from their symptoms. Twenty further one-minute runs of `FuzzContract` passed.

**Fix.** None in Cordon. CI runs only the seed inputs. Repeat a timed run that fails with only this message.
