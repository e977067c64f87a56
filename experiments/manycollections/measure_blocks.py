"""Prints each role's CPU time and messages per block and cluster in $DEPLOYMENT, and the cores of the busiest nodes.

Usage: measure_blocks.py SECONDS [PROFILE_DIRECTORY COMPANY], which also writes CPU profiles of that company's nodes.
"""
import collections
import glob
import http.client
import json
import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

DEPLOYMENT = os.environ["DEPLOYMENT"]


def fetch_page(node, path):
    connection = http.client.HTTPConnection("node")
    connection.sock = socket.socket(socket.AF_UNIX)
    connection.sock.connect(f"{DEPLOYMENT}/nodes/{node['name']}/admin.sock")
    connection.request("GET", path)
    return connection.getresponse().read()


def read_counters(node):
    status = json.loads(fetch_page(node, "/status"))
    counters = collections.Counter({name: traffic.get("sent_messages", 0) for name, traffic in status["network"]["traffic"].items()})
    counters["blocks"] = sum(collection.get("height", 0) for collection in status["collections"])
    counters["cpu_ms"] = sum(int(open(path).read().split()[0]) for path in glob.glob(f"/proc/{node['pid']}/task/*/schedstat")) / 1e6
    counters["time"] = time.time()
    return counters


def measure_node(node):
    initial = read_counters(node)
    if node["company"] in sys.argv[3:]:
        with open(f"{sys.argv[2]}/{node['name']}.pprof", "wb") as profile:
            profile.write(fetch_page(node, f"/debug/pprof/profile?seconds={sys.argv[1]}"))
    else:
        time.sleep(int(sys.argv[1]))
    return read_counters(node) - initial


nodes = json.loads(subprocess.check_output([os.environ.get("CORDON", "./cordon"), "dev", "status", "--json", "--dir", DEPLOYMENT]))
samples = list(zip(nodes, ThreadPoolExecutor(len(nodes)).map(measure_node, nodes)))
for role in "orderer", "filter", "executor":
    members = [(node, counters) for node, counters in samples if node["role"] == role]
    totals = sum((counters for _, counters in members), collections.Counter())
    cluster_count = len({(node["company"], node["shard"]) for node, _ in members})
    block_count = max(totals.pop("blocks", 0), 1) * cluster_count / len(members)
    seconds, cpu_ms = totals.pop("time") / len(members), totals.pop("cpu_ms")
    busiest = max((counters for _, counters in members), key=lambda counters: counters["cpu_ms"])
    messages = " ".join(f"{name} {count / block_count:.1f}" for name, count in totals.most_common(7) if count > block_count / 5)
    print(f"{role}: {cpu_ms / block_count:.1f} ms x {block_count / seconds:.0f}/s, "
          f"busiest {busiest['cpu_ms'] / seconds / 1000:.2f} cores at {busiest['blocks'] / seconds:.0f}/s; {messages}")
