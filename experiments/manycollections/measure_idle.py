"""Prints the idle CPU time, resident memory and restart time of one node of each role of a company in $DEPLOYMENT."""
import json
import os
import signal
import subprocess
import sys
import time

SAMPLE_SECONDS = 5


def run_command(*arguments):
    return subprocess.check_output([os.environ.get("CORDON", "./cordon"), "dev", *arguments, "--dir", os.environ["DEPLOYMENT"]], stderr=subprocess.DEVNULL)


def read_usage(node):
    """Returns the CPU time in ms, and the resident memory in MiB."""
    fields = open(f"/proc/{node['pid']}/stat").read().split()
    return (int(fields[13]) + int(fields[14])) * 1000 / os.sysconf("SC_CLK_TCK"), int(fields[23]) * os.sysconf("SC_PAGE_SIZE") >> 20


nodes = {node["role"]: node for node in json.loads(run_command("status", "--json")) if node["company"] == sys.argv[1]}.values()
initial = [read_usage(node) for node in nodes]
time.sleep(SAMPLE_SECONDS)
for node, (initial_ms, _), (cpu_ms, resident_mib) in zip(nodes, initial, [read_usage(node) for node in nodes]):
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(0.5)
    started_at = time.time()
    run_command("start", node["name"])
    print(f"{node['role']}: idle {(cpu_ms - initial_ms) / SAMPLE_SECONDS:.0f} millicores, {resident_mib} MiB, restart {time.time() - started_at:.1f} s")
