#!/usr/bin/env python3
"""Print the times of each bundle in a firewall of two rows, from the traces of all filters of all companies.

The tests of internal/filter/deadline replay the result, which is testdata/releases.csv.gz there. Times are microseconds on one clock
for each cluster. A collection's partners are the other companies whose filters have its blocks.
"""

import argparse
import csv
import itertools
import lzma
import re
import sys
from collections import defaultdict
from pathlib import Path

# A filter of row 1 certifies a release with a pairing after the second share, or without one after the third.
PAIRING_US, COMBINATION_US = 1300, 200
FILTERS = ["row0-filter0", "row0-filter1", "row1-filter0", "row1-filter1"]
LINKS = list(itertools.product(FILTERS[2:], FILTERS[:2]))
# The traces start and end at different times.
EDGE_US = 200_000


def read_trace(path: Path) -> dict:
    """Return, by block and then by direction and kind, the first time for each peer."""
    blocks = defaultdict(lambda: defaultdict(dict))
    for line in lzma.open(path, "rt"):
        time_us, direction, kind, collection, height, peer = line.split()
        blocks[collection, int(height)][direction, kind].setdefault(re.sub(r".*-s\d+-", "", peer), int(time_us))
    return blocks


def list_hops_us(traces: dict, sender: str, receiver: str, kind: str) -> dict:
    """Return, by block, the difference between the receiver's and the sender's clock for a message of kind."""
    return {
        block: events["receive", kind][sender] - sent[receiver]
        for block, events in traces[receiver].items()
        if sender in events["receive", kind] and receiver in (sent := traces[sender][block]["send", kind])
    }


def estimate_offset_us(traces: dict, inner: str, outer: str) -> int:
    """Return by how much the clock of inner is ahead, if the fastest messages of both directions took equally long."""
    return (min(list_hops_us(traces, outer, inner, "delivery").values()) - min(list_hops_us(traces, inner, outer, "bundle").values())) // 2


def swap_filters(traces: dict, first: str, second: str) -> dict:
    names = {first: second, second: first}
    for blocks in traces.values():
        for events in blocks.values():
            for key, times_us in events.items():
                events[key] = {names.get(peer, peer): time_us for peer, time_us in times_us.items()}
    return {names.get(name, name): blocks for name, blocks in traces.items()}


def measure_jitter_us(traces: dict, name: str) -> float:
    """Return the 99th percentile minus the minimum of the times of the filter's bundles, summed over its links."""
    links = [sorted(list_hops_us(traces, *link, "bundle").values()) for link in LINKS if name in link]
    return sum(hops[len(hops) * 99 // 100] - hops[0] for hops in links)


def list_releases(traces: dict) -> list:
    # A replay mixes clusters, so each row's filter with fewer stalls gets the same index in all of them.
    for first, second in FILTERS[:2], FILTERS[2:]:
        if measure_jitter_us(traces, first) > measure_jitter_us(traces, second):
            traces = swap_filters(traces, first, second)
    offsets = {FILTERS[0]: 0, **{inner: estimate_offset_us(traces, inner, FILTERS[0]) for inner in FILTERS[2:]}}
    offsets[FILTERS[1]] = offsets[FILTERS[2]] - estimate_offset_us(traces, FILTERS[2], FILTERS[1])
    hops = {link: list_hops_us(traces, *link, "bundle") for link in LINKS}
    releases = []
    for block in list(traces[FILTERS[0]]):
        accepted = [min(traces[name][block]["send", "delivery"].values(), default=0) for name in FILTERS]
        shares = [sorted(traces[name][block]["receive", "bundle"].values()) for name in FILTERS[2:]]
        if all(accepted) and all(len(each) >= 2 for each in shares) and all(block in each for each in hops.values()):
            certified = [min(each[1] + PAIRING_US, each[2] + COMBINATION_US if each[2:] else 1 << 62) for each in shares]
            times = [time - offsets[name] for name, time in zip(FILTERS + FILTERS[2:], accepted + certified)]
            returns = [hops[inner, outer][block] + offsets[inner] - offsets[outer] + PAIRING_US for inner, outer in LINKS]
            releases.append((min(times[:2]), block[0], [time - min(times[:2]) for time in times] + returns))
    releases.sort()
    return [(time - releases[0][0], *rest) for time, *rest in releases if time < releases[-1][0] - EDGE_US]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", type=Path, nargs="+", metavar="LABEL.FILTER.trace.xz")
    clusters, members = defaultdict(dict), defaultdict(set)
    for path in parser.parse_args().traces:
        company, shard, name = re.fullmatch(r"(.*)-s(\d+)-(row.*)", path.name.split(".")[1]).groups()
        clusters[company, shard][name] = read_trace(path)
        for collection, _ in clusters[company, shard][name]:
            members[collection].add(company)
    companies, collections = sorted({company for company, _ in clusters}), sorted(members)
    output = csv.writer(sys.stdout, lineterminator="\n")
    output.writerow(["company", "shard", "collection", "partners", "delivered"] + [f"accepted {name}" for name in FILTERS]
                    + [f"certified {name}" for name in FILTERS[2:]] + [f"{inner} to {outer}" for inner, outer in LINKS])
    for (company, shard), traces in sorted(clusters.items()):
        for time_us, collection, times_us in list_releases(traces):
            partners = " ".join(str(companies.index(member) + 1) for member in sorted(members[collection] - {company}))
            output.writerow([company, shard, collections.index(collection), partners, time_us, *(round(each, -2) for each in times_us)])


if __name__ == "__main__":
    main()
