"""Prints the CPU time that each role of each cluster in $DEPLOYMENT uses during 8 s of load, in ms per second."""
import collections
import glob
import json
import os
import subprocess
import time

SAMPLE_SECONDS = 8


def measure_cpu_ms(nodes):
    totals = collections.Counter()
    for node in nodes:
        for path in glob.glob(f"/proc/{node['pid']}/task/*/schedstat"):
            totals[node["company"], node["shard"], node["role"]] += int(open(path).read().split()[0]) / 1e6
    return totals


all_nodes = json.loads(subprocess.check_output([os.environ.get("CORDON", "./cordon"), "dev", "status", "--json", "--dir", os.environ["DEPLOYMENT"]]))
time.sleep(3)
initial = measure_cpu_ms(all_nodes)
time.sleep(SAMPLE_SECONDS)
for key, cpu_ms in sorted(measure_cpu_ms(all_nodes).items()):
    print(*key, f"{(cpu_ms - initial[key]) / SAMPLE_SECONDS:.1f}")
