#!/usr/bin/env python3
"""Prints, for each phase of a run of record.py, when its clusters finished and where their nodes' time went."""
import argparse
import hashlib
import json
import math
import re
import subprocess
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

ROLES = ("orderer", "filter", "executor")


@dataclass
class Phase:
    start_time: float = math.inf
    end_time: float = 0
    statuses: Counter = field(default_factory=Counter)
    latencies: dict = field(default_factory=lambda: defaultdict(list))
    # By replying cluster: the time and collection of its last receipt, infinite if one is missing; and its transactions.
    finish: dict = field(default_factory=lambda: defaultdict(lambda: (0.0, "")))
    counts: Counter = field(default_factory=Counter)


def get_percentile(values: list, fraction: float):
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def compute_shard(key: str, shard_count: int) -> int:
    tag = key.partition("{")[2].partition("}")[0] or key
    return int.from_bytes(hashlib.sha256(tag.encode()).digest()[:8], "big") % shard_count


def read_phases(path: Path, shard_count: int) -> tuple[dict[str, Phase], list[float]]:
    """Returns the phases of a history, and the times of its receipts."""
    phases: dict[str, Phase] = defaultdict(Phase)
    receipt_times = []
    for entry in map(json.loads, path.open()):
        if entry["phase"] == "readback":
            continue
        phase, scheduled_time = phases[entry["phase"]], entry["scheduled_ns"] / 1e9
        phase.start_time, phase.end_time = min(phase.start_time, scheduled_time), max(phase.end_time, scheduled_time)
        phase.statuses[entry["status"]] += 1
        if entry["status"] == "dropped":
            continue
        receipt_time = entry["completed_ns"] / 1e9 or math.inf
        receipt_times.append(receipt_time)
        company = entry["client"].partition("/")[0]
        is_local = entry["collection"] == company and entry["shard_span"] == 1
        phase.latencies["local" if is_local else "cross-cluster"].append(receipt_time - scheduled_time)
        cluster = f"{company}-s{compute_shard(entry['keys'][0], shard_count)}"
        phase.finish[cluster] = max(phase.finish[cluster], (receipt_time, entry["collection"]))
        phase.counts[cluster] += 1
    return phases, receipt_times


def print_node_time(record: dict, start_time: float, end_time: float) -> None:
    samples = [sample for sample in record["samples"] if start_time <= sample["time"] <= end_time]
    first, last = samples[0], samples[-1]
    duration, node_cores = last["time"] - first["time"], 0.0
    for role in ROLES:
        indexes = [index for index, node in enumerate(record["nodes"]) if node["role"] == role]
        states = Counter(sample["states"][index] for sample in samples for index in indexes)
        running, queued = (sum(last["seconds"][index][column] - first["seconds"][index][column] for index in indexes) for column in (0, 1))
        runnable, disk, idle = (100 * states[state] / states.total() for state in "RDS")
        on_core = 100 * running / duration / len(indexes)
        node_cores += running / duration
        print(f"  {role}: {running / duration:.1f} cores; on a core {on_core:.1f}%, waiting for one {runnable - on_core:.1f}%, "
              f"disk {disk:.1f}%, idle {idle:.1f}%; {queued / duration:.0f} threads in the run queue")
    first_core, last_core = map(int, record["node_cores"].split("-"))
    ticks = [sum(int(after.split()[column]) - int(before.split()[column])
                 for before, after in list(zip(first["machine"][0], last["machine"][0]))[first_core:last_core + 1]) for column in range(1, 9)]
    idle_cores, stolen_cores = (ticks[3] + ticks[4]) / 100 / duration, ticks[7] / 100 / duration
    print(f"  cores: nodes {node_cores:.1f}, idle {idle_cores:.1f}, stolen {stolen_cores:.1f}, "
          f"others {last_core + 1 - first_core - node_cores - idle_cores - stolen_cores:.1f}")


def print_stages(stages_by_node: list[dict]) -> None:
    for stage in sorted({stage for stages in stages_by_node for stage in stages}):
        rows = [stages[stage] for stages in stages_by_node if stages.get(stage, {}).get("count")]
        if rows:
            p50, p99 = (get_percentile([row[name] for row in rows], 0.5) for name in ("p50_ms", "p99_ms"))
            print(f"  {stage}: {p50:.0f} / {p99:.0f} ms at the median node")


def print_profile(path: Path) -> None:
    """Divides the nodes' samples by the first pattern that their stack matches."""
    patterns = {"network calls": r"sock_|tcp_|net_rx|epoll", "disk calls": r"ext4|fsync|blk_", "other kernel": r"kernel\.kallsyms",
                "rechecking waiting reads": r"recheckReads", "finding the block interval": r"budget\.",
                "cryptography": r"curve25519|gnark|crypto/", "memory": r"runtime\.(malloc|gc)", "other": ""}
    text = subprocess.run(["perf", "script", "-i", str(path), "-F", "comm,ip,sym,dso"], check=True, capture_output=True, text=True).stdout
    counts = Counter(next(name for name, pattern in patterns.items() if re.search(pattern, stack))
                     for stack in text.split("\n\n") if stack.lstrip().startswith("cordon"))
    print("CPU time:", ", ".join(f"{name} {100 * counts[name] / counts.total():.0f}%" for name in patterns))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    record = json.loads((directory / "record.json").read_text())
    phases, receipt_times = read_phases(directory / "history.jsonl", 1 + max(node["shard"] for node in record["nodes"]))
    print(", ".join(f"{name} {seconds:.1f} s" for name, seconds in record["durations"].items()))
    for name, phase in phases.items():
        duration = phase.end_time - phase.start_time
        rate = sum(phase.start_time <= time <= phase.end_time for time in receipt_times) / duration
        print(f"{name}: {duration:.0f} s, {rate:.0f} receipts/s, {dict(phase.statuses)}")
        for kind, latencies in phase.latencies.items():
            print(f"  {kind}: {get_percentile(latencies, 0.5):.3f} / {get_percentile(latencies, 0.99):.3f} s")
        times = [get_percentile([time for time, _ in phase.finish.values()], fraction) for fraction in (0.5, 0.9, 1)]
        print("  clusters finished (50%, 90%, last):", ", ".join(f"{time - phase.start_time:.2f} s" for time in times),
              f"; {sum(time == math.inf for time, _ in phase.finish.values())} of {len(phase.finish)} never")
        for cluster in sorted(phase.finish, key=phase.finish.get)[-4:]:
            print(f"  late: {cluster} in {phase.finish[cluster][1]}, with {100 * phase.counts[cluster] / phase.counts.total():.1f}% of the load")
        print_node_time(record, phase.start_time, min(times[1], max(time for time in receipt_times if time < math.inf)))
        print_stages(record["stages"].get(name, []))
    print_profile(directory / "perf.data")


if __name__ == "__main__":
    main()
