# Reverse scans

The index's blocks are prefix-compressed, and its iterators only move forward. A page and its charge must not depend on the layout of an executor's tables.

| Option | Verdict |
|---|---|
| The client reverses a forward scan | The last ten records would cost the whole prefix |
| A backward step in every iterator | Versions would come oldest first, so the scan's rules for versions, gaps and charges would exist twice |
| **Find the previous key, and seek to it** (chosen) | The forward code reads each key. The index already has the last key of the previous block, so this reads one block |

The direction is a field that earlier formats skip. Their executors would answer in ascending order, so a page states its direction, and the client refuses the wrong one.
The model test found one fault: a shard without a usable first page has an empty bound, which sorted last instead of first.

Single runs of `BenchmarkQueries` and `BenchmarkGateway`, with four shards on four cores of an overloaded machine, in milliseconds. They show only the ratio.

| Forward / reverse | SDK | Command | HTTP |
|---|---|---|---|
| 10 records | 64 / 79 | 137 / 161 | 53 / 69 |
| 50,000 records | 328 / 734 | 399 / 751 | 354 / 744 |
