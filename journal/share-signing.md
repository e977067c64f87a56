# Signing with a share

## Problem

The BLS share took 62% of a block with one transaction. The signer hid its share from gnark-crypto's variable-time
multiplication with a uniform mask of 255 bits, and so made two full multiplications.

## Decision

The mask stays uniform. A mask of 64 bits was built, and removed after an independent model-written review.

The short mask had the form `low + high * λ`, where λ is the eigenvalue of the curve's endomorphism, so a multiplication by it
took 32 doublings instead of 128. The library then multiplied that point by `share / mask`. Its `mulGLV` splits the scalar with
`math/big`, and its loop length, branches and table indexes follow the two halves' signed digits. The total time shows their
length and weight, and a shared cache or branch predictor shows the digits.

| Observer | Uniform mask | Mask of 64 bits |
|---|---|---|
| Measures total times remotely | Each scalar's distribution is independent of the share | The scalar is one of 2^64 that the share determines, and repeats after about 2^32 signatures. The review found neither an attack nor a proof |
| Reads the second scalar of one signature | Learns nothing | Finds the share from its public key in about 2^32 steps |
| Reads that of two signatures | Learns nothing | Their ratio is that of the masks: one equation of 255 bits in four unknowns of 32, which lattice reduction solves |

Two shares forge any receipt at g=1, so the saving did not justify a weaker protection.

## Options

| Option | Result |
|---|---|
| The short mask, inverted with gnark-crypto instead of circl | Rejected, as above. Its multiplication was 13% of a signature; that by the long mask is 33%, and the inversion 3% |
| Adding the two mapped points before the isogeny | Saves one isogeny, about 10 µs, in every signature and every verification |
| An additive mask, with the doublings shared | Rejected on paper: the two scalars' weights together depend on the share |
| A fixed-window multiplication with constant-time lookups | Estimated 25 µs faster still. Rejected, because it is a cryptographic primitive that handles the share |
| One map to the curve instead of two | About 20 µs. Rejected: it is not the standard ciphersuite, and old receipts would need the other |
| Clearing the cofactor as part of the scalar | Not possible: the library reduces a scalar modulo the group's order |

With the short mask, the rest was library arithmetic: the long multiplication 42%, the map to the curve 29%, the mask 13% and the cofactor 10%.
`executor-serial-path.md` has the time of a whole block, also measured with the short mask.
