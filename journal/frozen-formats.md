# Freezing a format, and dropping old peers

## Problem

The golden logs replay execution, and nothing pinned ordering. The work of a transaction, 30 µs, looked like a setting of flow control, but it enters each header's log size, and so its validity.
With half of that value, every test passed, although old and new voters would have rejected each other's blocks under load.

## Decisions

**Numbers.** Those that decide a header's validity are fields of `Rules`. Three tests guard the released formats:

| Test | Pins |
|---|---|
| `TestReleasedFormatsKeepTheirHeaderChains` | 6,000 proposals for each format, with full blocks, blocks just past each limit, clock errors and malformed later fields. The same file ran at v0.4.0 to record the digests |
| `TestReleasedRulesAreFrozen` | Every field that a released format sets |
| `TestConstantsOfAllFormatsAreFrozen` | The constants that all formats share, such as the limits of a batch |

**One header message.** `Header` now has every field, and format 5 decodes it once. The first plan was to decode the earlier formats in the same way, after dropping the numbers that they lack. That is not equivalent.
The generated decoder truncates a field's number to 32 bits, and reads an unterminated packed element past its field, so the released passes can see different fields in one encoding.
A faulty leader could have used that to split old and new voters. The earlier formats therefore keep their passes, over frozen copies of the messages.

**Descriptors.** Clients of v0.4.0 refuse a whole profile that names format 5.

| Option | Verdict |
|---|---|
| Require new clients first | It breaks the rolling upgrade |
| Start in format 4, and change at once | Each new collection would wait for every member's approval a second time |
| **State format 5 in a field that v0.4.0 ignores** (chosen) | Its nodes still refuse the configuration, by `required_format`. Format 4 did the same for v0.3.0 |

**Old peers.** Wire versions 2 and 3 are gone, with the fetch protocol of v0.2.0. Version 0.4.0 assumes version 2 until its first connection to a peer, and can then send a query without a header. A server ignores that without blame.

## What went wrong

- Fourteen tests and one faulty executor built their queries by hand, without a header. Six of the tests failed. Most others assert that a peer gets nothing, or that no node stops, and would have passed without checking anything. `fetchtest.MarkQuery` gives all of them a header.
- The first fetch after a start became faster, which exposed a test's disk whose free space lagged behind the writes by up to 100 µs.
- A test of requested block intervals sits at the threshold of a request. The new descriptors moved its run below that, so it keeps those of format 4.
