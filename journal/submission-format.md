# Reply nonces, reservations and decoding limits

## Reply nonces

A reply's GCM nonce was its position. Two executors with different results, for example under different program versions, then
disclosed the XOR of those results to a filter. The nonce is now an HMAC of the position and the padded plaintext.

The reply's commitment would have been a free nonce, since it already hashes the result under a secret salt. It was rejected because
it does not cover the encoding or the padding, which are exactly what another program version might change.

`go test ./internal/submission -run '^$' -bench Executor -benchmem -cpu 1`, three alternating runs on an idle AMD EPYC virtual machine:

| Step | 834a111 | Format 2 |
|---|---|---|
| Open a submission, without verifying a signature | 1.71 to 1.81 µs, 14 allocations | 1.66 to 1.90 µs, 9 allocations |
| Seal a reply | 1.42 to 1.47 µs, 3 allocations | 1.67 to 2.00 µs, 1 allocation, and 12 more bytes |

The commitment kept its six hashes, so that one verifier checks the proofs of both formats.

## Reservations

A session may protect only 16 KiB, and the client cannot know how large a result will be.

| Policy | Objection |
|---|---|
| Reserve the largest possible result | 17 key exchanges for every read |
| Reserve the recent maximum | One value of 256 KiB makes the next thousand reads that expensive |
| Minimize the cost over a histogram of recent sizes, with a retry counted as 128 KiB (chosen) | An unusually large result takes a second round trip |

The first two were rejected by reasoning. The histogram then failed on virtual machines. The load generator reads a few
values of 160 KB, and then starts 4,096 small reads at once. Each of those reserved about 180 KB, and the readback ran at 6,663 tx/s
per generator instead of 14,366. Reservations above 1 KiB per value now spend a credit that only results earn.

[result-reservations.md](result-reservations.md) adds sizes that are remembered by key.

A client does not announce its next encapsulation early, since the executors' exchange can overlap ordering.

## Decoding limits

Only the top-level fields of a transaction were counted, so one of 2 MB allocated 122 MiB. A packed field counted as one.

Counting packed elements exposed a second gap. The generated decoder reads an unterminated last element past the end of its field,
and continues from there. It can so find fields that the count took for the content of a bytes field. The count now refuses such input.

The SDK decoded a reply before it verified the bundle's signature, so one faulty executor could choose the decoder's input. It now
verifies first.
