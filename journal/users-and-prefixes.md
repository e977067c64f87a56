# Many users, and prefixes that executors enforce

## Problem

Nine users needed nine gateways and nine visits to the offline company directory. A credential covered whole collections, so a clerk could read a diagnosis.

## Delegation

| Option | Verdict |
|---|---|
| The gateway checks users' rights | Contracts and histories see only the gateway, and each new path needs a second check |
| An intermediate key signs a credential and a key for each user | The gateway holds all of those keys anyway. Revocation would have to follow the chain, and new keys would multiply each budget that is per client |
| **The credential's own key adds a user to it** (chosen) | No new signature: the certification already covers the credential's encoding. Revocation, expiry and budgets stay those of one key |

The authority bounds the delegation by the credential itself: its name is the prefix of the users' names, and its roles, collections and grants contain theirs.
A user's grants are a second limit beside the credential's, so no code compares two sets of prefixes.

## Compatibility

A node of format 2 skips unknown fields, so it would have run a limited credential without its limits. Such a credential therefore has a signature in another domain, followed by a marker byte,
which format 2 refuses. Neither a field nor a marker beside a valid signature could identify it: format 2 accepts those, and its blocks must replay.

## Why no path leaks

Admission compares the keys that a transaction declares with the grants, and a call cannot touch an undeclared key. A retry passes the same check before
it gets a stored result. Three results do not name their keys, and need the whole collection: a feed's events, an outcome query's values, and messages between collections.
A feed with the prefix `billing/` would otherwise show the events of a call that also read `patient/`.

A scan outside the grants is refused, not filtered. A filtered page would look complete, and its resume key and its work would depend on the hidden keys.

An independent model-written review found no way past a limit. It found that the gateway took an email address as a name without a true `email_verified`.

## Speed

In `BenchmarkUsers` on 8 cores, on a development build before 13784cc, a small write took 12 to 14 ms by token or JWT, about as long as without a user. Creating 1,000 token files took 2 s.
