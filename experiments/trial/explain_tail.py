#!/usr/bin/env python3
"""Print what the certifications waited for, from the traces of all nodes of one or more companies.

A certification runs from the first delivery of a block at a filter of row 1 to the second executor's share there.
Its critical path is followed backward from that share, through other shards and earlier blocks, to its start.
"""
import argparse
import lzma
import math
import re
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

Times = dict[str, float]
CAUSES_BY_STAGE = {
    "executor/preparation": "decrypting and planning", "executor/shard_section": "executing and signing",
    "executor/cross_section": "executing and signing", "executor/signing": "executing and signing",
}


class Event(NamedTuple):
    time_us: float
    action: str
    name: str
    peer: str


class Block(NamedTuple):
    collection: str
    height: int


class Step(NamedTuple):
    """A part of a critical path, which starts at start_us and ends where the step before it starts."""
    start_us: float
    cause: str
    node: str
    block: Block


def get_cluster(node: str) -> str:
    return re.sub(r"-(orderer|row|executor).*", "", node)


def get_tier(node: str) -> str:
    return re.sub(r".*-(orderer|row\d|executor).*", r"\1", node)


class CompanyTrace:
    def __init__(self, paths_by_node: dict[str, Path]) -> None:
        self.events: dict[tuple[str, Block], list[Event]] = defaultdict(list)
        for node, path in paths_by_node.items():
            with lzma.open(path, "rt") as lines:
                for line in lines:
                    time_us, action, name, collection, height, peer = line.split()
                    self.events[node, Block(collection, int(height))].append(Event(int(time_us), action, name, peer))
        offsets_us = self.estimate_clock_offsets()
        self.events = {key: [event._replace(time_us=event.time_us - offsets_us[key[0]]) for event in events]
                       for key, events in self.events.items() if key[0] in offsets_us}

    def find_events(self, node: str, block: Block, action: str, name: str) -> list[Event]:
        return [event for event in self.events.get((node, block), []) if event.action == action and event.name == name]

    def find_sending(self, node: str, block: Block, received: Event) -> Event | None:
        return next((event for event in self.find_events(received.peer, block, "send", received.name) if event.peer == node), None)

    def estimate_clock_offsets(self) -> dict[str, float]:
        """Assume that the fastest message of a link takes equally long in both directions."""
        fastest_us: dict[tuple[str, str], float] = {}
        for (node, block), events in self.events.items():
            for event in events:
                if event.action == "receive" and event.name in ("delivery", "bundle", "slice_values") and (sent := self.find_sending(node, block, event)):
                    fastest_us[event.peer, node] = min(fastest_us.get((event.peer, node), math.inf), event.time_us - sent.time_us)
        links = sorted((delay + fastest_us[b, a], a, b) for (a, b), delay in fastest_us.items() if (b, a) in fastest_us)
        links = [link for link in links if link[0] > 0]
        offsets_us = {links[0][1]: 0.0}
        while link := next(((a, b) for _, a, b in links if a in offsets_us and b not in offsets_us), None):
            a, b = link
            offsets_us[b] = offsets_us[a] + (fastest_us[a, b] - fastest_us[b, a]) / 2
        return offsets_us

    def follow_delivery(self, node: str, block: Block) -> Iterator[Step]:
        """Explain the first arrival of block at node."""
        received = self.find_events(node, block, "receive", "delivery")
        if get_tier(node) == "orderer":
            yield Step(-math.inf, "block not yet at the orderers", node, block)
        elif received and (sent := self.find_sending(node, block, received[0])):
            sender = received[0].peer
            yield Step(sent.time_us, f"message to {get_tier(node)}", node, block)
            if get_tier(sender) != "orderer" and (arrivals := self.find_events(sender, block, "receive", "delivery")):
                yield Step(arrivals[0].time_us, "filter passing the block", sender, block)
            yield from self.follow_delivery(sender, block)

    def follow_execution(self, node: str, block: Block, end_us: float) -> Iterator[Step]:
        """Explain what node, an executor, had done of block at end_us."""
        arrivals = self.find_events(node, block, "receive", "delivery")[:1]
        if not arrivals:
            return
        marks = arrivals + [event for event in self.events[node, block] if event.action == "finish" and event.time_us <= end_us]
        for previous, finished in reversed(list(zip(marks, marks[1:]))):
            def find_last(events: list[Event]) -> Event | None:
                return max((event for event in events if previous.time_us < event.time_us <= finished.time_us), default=None)

            if finished.name == "executor/exchange":
                values = find_last(self.find_events(node, block, "receive", "slice_values"))
                if values and (sent := self.find_sending(node, block, values)):
                    yield Step(sent.time_us, "message with values", node, block)
                    yield from self.follow_execution(values.peer, block, sent.time_us)
                    return
            elif finished.name == "executor/queue":
                parent = block._replace(height=block.height - 1)
                if executed := find_last([event for event in self.events.get((node, parent), []) if event.action == "finish" and "section" in event.name]):
                    yield Step(executed.time_us, "dependency or storage", node, block)
                    yield from self.follow_execution(node, parent, executed.time_us)
                    return
            elif previous is arrivals[0] and (partial := find_last(self.find_events(node, block._replace(height=0), "receive", "partial_values"))):
                yield Step(partial.time_us, CAUSES_BY_STAGE.get(finished.name, "other"), node, block)
                yield Step(previous.time_us, "session key", node, block)
                continue
            cause = "dependency or storage" if finished.name == "executor/queue" else CAUSES_BY_STAGE.get(finished.name, "other")
            yield Step(previous.time_us, cause, node, block)
        yield from self.follow_delivery(node, block)

    def explain_certification(self, node: str, block: Block) -> Times | None:
        """Return milliseconds by cause, by location (`in ...`) and in `total`."""
        deliveries = self.find_events(node, block, "receive", "delivery")
        first_shares = sorted({event.peer: event for event in reversed(self.find_events(node, block, "receive", "bundle"))}.values())
        if not deliveries or len(first_shares) < 2 or not (sent := self.find_sending(node, block, first_shares[1])):
            return None
        start_us, end_us, executor = deliveries[0].time_us, first_shares[1].time_us, first_shares[1].peer
        times_ms: Times = defaultdict(float)
        times_ms["total"] = (end_us - start_us) / 1000
        steps = [Step(sent.time_us, "message with the share", node, block), *self.follow_execution(executor, block, sent.time_us)]
        for step in [*steps, Step(-math.inf, "not traced", node, block)]:
            step_start_us = min(max(step.start_us, start_us), end_us)
            shard = "own" if get_cluster(step.node) == get_cluster(node) else "other"
            for key in (f"{shard} shard: {step.cause}", "in this block" if step.block == block else "in earlier blocks"):
                times_ms[key] += (end_us - step_start_us) / 1000
            end_us = step_start_us
        return times_ms if end_us < first_shares[1].time_us else None

    def list_delivery_skews_ms(self) -> list[float]:
        """Return for each block the time from its first to its last shard's first delivery at row 0."""
        arrivals: dict[Block, dict[str, float]] = defaultdict(dict)
        for node, block in self.events:
            if get_tier(node) == "row0" and (received := self.find_events(node, block, "receive", "delivery")):
                arrivals[block][get_cluster(node)] = min(arrivals[block].get(get_cluster(node), math.inf), received[0].time_us)
        return [(max(times.values()) - min(times.values())) / 1000 for times in arrivals.values() if len(times) > 1]


def explain_company(paths_by_node: dict[str, Path]) -> tuple[list[list[Times]], list[float]]:
    """Return each filter's certifications, the fastest first, and the skews."""
    trace = CompanyTrace(paths_by_node)
    by_filter: dict[str, list[Times]] = defaultdict(list)
    for node, block in trace.events:
        if get_tier(node) == "row1" and (times_ms := trace.explain_certification(node, block)):
            by_filter[node].append(times_ms)
    return [sorted(each, key=lambda times_ms: times_ms["total"]) for each in by_filter.values()], trace.list_delivery_skews_ms()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", type=Path, nargs="+", metavar="LABEL.NODE.trace.xz")
    companies: dict[str, dict[str, Path]] = defaultdict(dict)
    for path in parser.parse_args().traces:
        node = path.name.split(".")[-3]
        companies[get_cluster(node).rpartition("-")[0]][node] = path
    with ProcessPoolExecutor() as pool:
        results = list(pool.map(explain_company, companies.values()))
    filters = [certifications for company, _ in results for certifications in company]
    ranges = {"40 to 60%": (0.4, 0.6), "90 to 99%": (0.9, 0.99), "Slowest 1%": (0.99, 1)}
    groups = [[each for ranked in filters for each in ranked[int(low * len(ranked)):int(high * len(ranked))]] for low, high in ranges.values()]
    print(f"Mean ms of {sum(map(len, filters))} certifications, by their rank at each of {len(filters)} filters\n")
    print("| Wait", *ranges, sep=" | ", end=" |\n|---|---|---|---|\n")
    for key in sorted({key for group in groups for each in group for key in each}):
        means = [sum(each[key] for each in group) / len(group) for group in groups]
        if max(means) >= 0.05:
            print(f"| {key}", *(f"{mean:.1f}" for mean in means), sep=" | ", end=" |\n")
    if skews := sorted(skew for _, company in results for skew in company):
        print("\nSkew of a block's delivery between shards, p50, p90 and p99:", *(f"{skews[int(share * len(skews))]:.1f}" for share in (0.5, 0.9, 0.99)))


if __name__ == "__main__":
    main()
