#!/usr/bin/env python3
"""Provision a trial for machines with consecutive addresses.

The orderers come first, then the filters of row 0 and of row 1, and the executors, each tier by company and shard.
One generator for each part follows, and the machine that checks the histories is last.
"""
import argparse
import ipaddress
import json
import shutil
import subprocess
from pathlib import Path

TIER_SIZES = (4, 2, 2, 3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trial_directory", type=Path)
    parser.add_argument("--cordon", type=Path, required=True, help="the program to measure")
    parser.add_argument("--workload", type=Path, required=True, help="any run with the trial's topology")
    parser.add_argument("--record-scale", required=True)
    parser.add_argument("--first-address", type=ipaddress.ip_address, required=True)
    parser.add_argument("--part-companies", required=True, help="as for cordon bench run")
    parser.add_argument("--development", action="store_true", help="for a rehearsal on one machine, with addresses in 127.0.0.0/8")
    arguments = parser.parse_args()
    workload = json.loads(arguments.workload.read_text())
    cluster_count, machines = len(workload["companies"]) * workload["shards"], []
    for cluster in range(cluster_count):
        tier_address = arguments.first_address
        for tier_size in TIER_SIZES:
            machines += [str(tier_address + cluster * tier_size + index) for index in range(tier_size)]
            tier_address += cluster_count * tier_size
    *generators, checker = (str(arguments.first_address + len(machines) + index) for index in range(arguments.part_companies.count(":") + 2))

    directory = arguments.trial_directory
    directory.mkdir(parents=True)
    shutil.copy(arguments.cordon, directory / "cordon")
    (directory / "inventory.yaml").write_text(json.dumps({"network": "virtual", "machines": machines}))
    (directory / "trial.json").write_text(json.dumps(
        {"record_scale": arguments.record_scale, "part_companies": arguments.part_companies, "generators": generators, "checker": checker}))
    subprocess.run([directory / "cordon", "bench", "prepare", "--workload", arguments.workload, "--record-scale", arguments.record_scale,
                    "--dir", directory / "deployment", "--inventory", directory / "inventory.yaml",
                    f"--development={arguments.development}"], check=True)


if __name__ == "__main__":
    main()
