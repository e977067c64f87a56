#!/usr/bin/env python3
"""Call machine.py for several runs in a row. All machines get the same arguments, except --address.

Each run has a fixed slot, so all machines replace their nodes at the same time. Further flags go to machine.py.
"""
import argparse
import json
import subprocess
import sys
import time
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--run", action="append", required=True, metavar="LABEL:TRIAL_DIRECTORY:WORKLOAD")
    parser.add_argument("--first-slot-at", type=int, required=True, help="Unix seconds")
    parser.add_argument("--lead-s", type=int, required=True, help="the time from a slot's start to its load")
    parser.add_argument("--drain-s", type=int, required=True, help="the time for the last receipts and the readback; a longer run loses its history")
    arguments, machine_flags = parser.parse_known_args()
    slot_at, processes = arguments.first_slot_at, []
    for run in arguments.run:
        label, trial_directory, workload = run.split(":")
        start_at = slot_at + arguments.lead_s
        end_at = start_at + sum(phase["duration_s"] for phase in json.loads(Path(workload).read_text())["phases"]) + arguments.drain_s
        time.sleep(max(slot_at - time.time(), 0))
        print(f"{label}: load from {start_at}, slot until {end_at}", flush=True)
        processes.append(subprocess.Popen([sys.executable, Path(__file__).with_name("machine.py"), label, trial_directory, workload,
                                           "--start-at", str(start_at), "--end-at", str(end_at - 3), *machine_flags]))
        slot_at = end_at
    sys.exit(max(process.wait() for process in processes))


if __name__ == "__main__":
    main()
