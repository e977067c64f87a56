#!/usr/bin/env python3
"""Runs a workload on a new local deployment, checks its history, and prints each phase's latency and each cluster's CPU time."""
import argparse
import collections
import json
import re
import subprocess
import tempfile
import time


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("--cordon", default="./cordon")
    parser.add_argument("--shards", type=int)
    parser.add_argument("--records", type=int, help="records of each collection")
    parser.add_argument("--rates", type=int, nargs="+", help="replace the phases with the last one's mix at each of these rates")
    parser.add_argument("--seconds", type=int, default=8, help="duration of each of --rates")
    parser.add_argument("--single-shard", action="store_true", help="set every shard_span to 1")
    return parser.parse_args()


def build_workload(arguments):
    with open(arguments.workload) as file:
        workload = json.load(file)
    workload["shards"] = arguments.shards or workload["shards"]
    for collection in workload["collections"]:
        collection["records"] = arguments.records or collection["records"]
    if arguments.rates:
        mix = workload["phases"][-1]["mix"]
        workload["phases"] = [{"name": f"rate-{rate}", "duration_s": arguments.seconds, "rate": rate, "mix": mix} for rate in arguments.rates]
    if arguments.single_shard:
        for phase in workload["phases"]:
            phase["mix"] = [entry | {"shard_span": 1} for entry in phase["mix"]]
    return workload


def measure_cpu_ticks(nodes):
    totals = collections.Counter()
    for node in nodes:
        with open(f"/proc/{node['pid']}/stat") as file:
            totals[node["role"], node["company"], node["shard"]] += sum(map(int, file.read().split()[13:15]))
    return time.monotonic(), totals


def print_phase(name, summary, start, end):
    latencies = re.findall(r"^  (local|cross)\S* latency +\d+ +(\S+) +(\S+)", summary, re.M)
    cores = re.findall(r"^  (e|f|g|o)[a-z]+ +\d+ +(\S+) +\S+ +\d+ +(\d+)$", summary, re.M)
    print(name, re.search(r"completed \d+", summary)[0], *(f"{kind} {p50}/{p99}" for kind, p50, p99 in latencies),
          "cores/us per block", *(f"{role} {count}/{block_us}" for role, count, block_us in cores))
    if len(end[1]) > 3:
        percentages = collections.defaultdict(list)
        for key, ticks in sorted(end[1].items()):
            percentages[key[0]].append(f"{(ticks - start[1][key]) / (end[0] - start[0]):.0f}")
        print("  % of a core by cluster:", *(f"{role[0]} {','.join(values)}" for role, values in percentages.items()))


def main():
    arguments = parse_arguments()
    workload = build_workload(arguments)
    with tempfile.TemporaryDirectory() as root:
        with open(f"{root}/workload.json", "w") as file:
            json.dump(workload, file)
        workload_flag, directory_flag, history_flag = f"--workload={root}/workload.json", f"--dir={root}/nodes", f"--history={root}/history"

        def run_cordon(*words):
            process = subprocess.run([arguments.cordon, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            if process.returncode != 0:
                raise SystemExit(process.stdout[-500:])
            return process.stdout

        run_cordon("bench", "prepare", workload_flag, directory_flag)
        try:
            run_cordon("dev", "up", directory_flag)
            nodes = json.loads(run_cordon("dev", "status", "--json", directory_flag))
            output, samples = "", []
            with subprocess.Popen([arguments.cordon, "bench", "run", workload_flag, directory_flag, history_flag],
                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as generator:
                for line in generator.stdout:
                    output += line
                    if ": started" in line:
                        samples.append(measure_cpu_ticks(nodes))
        finally:
            run_cordon("dev", "down", directory_flag)
        for phase, summary, start, end in zip(workload["phases"], output.split("\n\n")[1:], samples, samples[1:]):
            print_phase(phase["name"], summary, start, end)
        print(run_cordon("bench", "check", "--allow-dropped", workload_flag, history_flag).splitlines()[-1])


main()
