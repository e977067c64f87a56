#!/usr/bin/env python3
"""Print each phase's figures from the reports that machine.py has written, one line for each run."""
import argparse
import json
from pathlib import Path
from typing import Any


def format_ms(milliseconds: float | None) -> str:
    return "dropped" if milliseconds is None else f"{milliseconds:.0f}"


def format_phase(phase: dict[str, Any]) -> str:
    pairs = [f"{name} {format_ms(phase[name]['p50_ms'])}/{format_ms(phase[name]['p99_ms'])}"
             for name in ("local", "cross_cluster", "cross_company", "staleness") if phase[name]["count"]]
    windows = [f"{format_ms(window['local_p99_ms'])}|{format_ms(window['cross_cluster_p99_ms'])}" for window in phase.get("windows", [])]
    return "; ".join([
        f"{phase['completed_per_s']:.0f} of {phase['offered_per_s']:.0f} tx/s", f"{phase['dropped']} dropped", f"{phase['unknown']} unknown", *pairs,
        f"gap {format_ms(phase['longest_commit_gap_ms'])} in {phase.get('longest_commit_gap_collection')}", "p99 by window " + " ".join(windows)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+", metavar="LABEL.report.json")
    lines_by_phase: dict[str, list[str]] = {}
    for path in parser.parse_args().reports:
        for phase in json.loads(path.read_text())["phases"]:
            if not phase["name"].startswith(("gap-", "readback")):
                lines_by_phase.setdefault(phase["name"], []).append(f"  {path.name.removesuffix('.report.json')}: {format_phase(phase)}")
    for name, lines in lines_by_phase.items():
        print(name, *lines, sep="\n")


if __name__ == "__main__":
    main()
