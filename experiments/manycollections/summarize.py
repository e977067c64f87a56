"""Prints each phase's p50/p99 latency in ms for the private, the two busiest shared, and the other collections of a history."""
import collections
import json
import sys


def get_percentile(latencies, fraction):
    return sorted(latencies)[int(fraction * len(latencies))]


entries = [entry for entry in map(json.loads, open(sys.argv[1])) if entry["phase"] != "readback"]
companies = {entry["client"].split("/")[0] for entry in entries}
busiest = dict(collections.Counter(entry["collection"] for entry in entries if entry["collection"] not in companies).most_common(2))
phases = collections.defaultdict(list)
for entry in sorted(entries, key=lambda entry: entry["scheduled_ns"]):
    phases[entry["phase"]].append(entry)
for phase, phase_entries in phases.items():
    groups, last_slow_s = collections.defaultdict(list), 0
    for entry in phase_entries:
        latency_ms = ((entry.get("completed_ns") or float("inf")) - entry["scheduled_ns"]) / 1e6
        groups["private" if entry["collection"] in companies else "busy" if entry["collection"] in busiest else "small"].append(latency_ms)
        if latency_ms > 500:
            last_slow_s = (entry["scheduled_ns"] - phase_entries[0]["scheduled_ns"]) / 1e9
    figures = (f"{name} {get_percentile(group, 0.5):.0f}/{get_percentile(group, 0.99):.0f}" for name, group in sorted(groups.items()))
    print(f"{phase}:", ", ".join(figures) + (f"; over 500 ms until {last_slow_s:.1f} s" if last_slow_s else ""))
