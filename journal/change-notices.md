# Feeds wait for notices

## Problem

A feed polled with ordered queries. An idle one added about 80 positions a minute to the log, and a change after a quiet period took a median of 590 ms to arrive.

| Option | Verdict |
|---|---|
| Executors hold a query until a change | The time of the reply would show partners and orderers when a prefix matches |
| Orderers announce every block | A feed's query is a block, so two feeds wake each other forever |
| **Orderers announce blocks with more than feed queries** (chosen) | One bit of the envelope marks a feed query |

## Argument

- A notice decides only when the next query is sent. The changes and their completeness still come from certified answers, so no notice can cause a gap.
- A feed wakes once f+1 orderers of one shard report a block after its horizon. f orderers can neither wake it nor silence it. With fewer than 2f+1 reports it polls as before, and it always queries after 30 s.
- In format 3, a marked submission executes only feed queries, so a writer cannot delay the feeds. Format 2 ignores the mark, and its clients poll.
- The mark shows orderers which submissions are feed queries, which their rhythm and size showed before. It says nothing of the prefix or the answer.
- A notice shows a position to a client of the company. The transport drops the request if the certificate is revoked or excludes the collection.
- An orderer holds one entry for each client and collection, for 5 s.

An independent model-written review, by reading, found that one faulty orderer among only f+1 reporting ones could delay every change by 30 s. Hence the bound of 2f+1.

## Live feeds beside backlogs

A gateway's feeds shared one group of fetch slots for each identity, so a live feed queued behind every reader of a backlog. A feed that has caught up now has a group of its own, until one of its pages is truncated.
In `BenchmarkLiveFeed`, a change then reached a waiting feed about 11 ms after its receipt, and 47 ms after it while 200 feeds read a backlog (median of three runs, two shards on 12 cores).

## The delay of a change

The time runs from the gateway's answer to a put until a waiting feed prints the change. `cordon dev up` ran on a quiet 32-core machine. Each of three alternating runs
made seven puts of each size, 1.2 to 1.9 s apart. A cell has the range of the medians, and the maximum, in milliseconds.

| Reader | Value | v0.2.0 | 6e1dc36 |
|---|---|---|---|
| `cordon watch` | 10 bytes | 193-264, 426 | 10-12, 42 |
| | 100 kB | 100-252, 424 | 31-34, 52 |
| `GET /feed` | 10 bytes | 140-190, 464 | 9-10, 42 |
| | 100 kB | 133-273, 436 | 30-46, 60 |
