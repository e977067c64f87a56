# The vaccine example on the ledger

The example must show confidential business rules and store EPCIS events, with the public SDK alone.

It uses [discovered keys](discovered-keys.md), [a sorted set and a library](sorted-sets.md), [dry runs](evaluation.md), and [loads and files](bulk-data.md), and so needs format 5.
Large events keep their own parts, although a file would do the chunking: a partner can overwrite a file, whereas the contract protects the parts.

## Decisions

The rejected options in this table were reasoned about, not measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| An event's key | The author's company and the content hash | With the hash alone, a partner could write garbage under it first, and the real event would count as a duplicate. A contract cannot recompute the hash, so readers do |
| The index | One empty record per identifier and event, under a `{tag}` | A list per identifier is rewritten on each capture, and a busy lot would outgrow a record |
| Large events | Content-addressed parts, written before the record | With numbered parts, an interrupted capture and a retry in another spelling would mix two texts |
| Seeing a recall | A plain dependency read | The first version called `GetPosition("all")` before each dispensing, so that none could miss a completed recall. That request is in the log of `all`: every competitor would see when a hospital dispenses, and dispensing would need six of eight companies |
| Lookups | One `GetPosition` per collection, then queries `Via` the private one | Direct queries show partners the identifier. `Via` alone may miss a capture that another process just completed |
| A pack's lot in a partner's trace | One commissioning event per pack, repeated in the shipment | One event per lot would disclose every serial number of the lot |

The first trace named one author per event. The demo's own check failed: a distributor's copy of the maker's commissioning
event sorted first, and the distributor appeared to have made the pack. A trace now lists every company that captured it.

## Time

On a shared, busy machine with 32 virtual cores, which also ran all 88 nodes; the load average rose from 20 to 117. The
generated document has 100,000 events and 28 MB: 10,000 cases of eight packs, with 180,000 index entries. It is captured
in a two-company collection. Reading it takes 1.7 s of each run.

| Capture, alternately | Wall time | The client's CPU time |
|---|---|---|
| One goroutine and `Submit` per event, 16 MiB in flight | 10.5, 12.9, 16.9 s | 24.7, 19.2, 17.3 s |
| `SubmitAsync`, the same window (chosen) | 14.1, 14.5, 12.2 s | 11.8, 9.4, 11.6 s |

Wall time followed the machine's load and does not separate the two. In a profile of the first, scanning and growing
goroutine stacks took a third of the CPU time. With a load average near 30 it took 8.8 s, and 1.1 s for 10,000 events.
The same 100,000 events as XML then took 9.8 s, and none was new.

A trace of one pack took 0.11 to 0.12 s in three runs, including process start, in a collection of 610,000 events. Printing
100,068 events as one document took 9.6 s; it parses each twice on one core, and was not tuned.

## GS1's public examples

The 137 documents of [the reader's trial](epcis.md) were captured in one collection: 193 events, of which 118 were
new, because the examples repeat events across formats. A second capture added none. The partner then printed all 118 with
`events`, one document per format, and capturing those documents added none of them again.
