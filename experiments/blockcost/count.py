#!/usr/bin/env python3
"""Prints each role's CPU time, context switches, socket calls and sent messages, per block and cluster.

Usage: count.py DEPLOYMENT DELAY_SECONDS DURATION_SECONDS
machine_ms is the busy time of the whole machine, which includes kernel threads and the load generator.
"""
import collections
import glob
import json
import os
import re
import socket
import sys
import time

EXECUTORS_PER_CLUSTER = 3


def fetch_status(socket_path):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(socket_path)
        connection.sendall(b"GET /status HTTP/1.0\r\n\r\n")
        return json.loads(connection.makefile("rb").read().split(b"\r\n\r\n", 1)[1])


def read_counters(deployment):
    counters = collections.Counter()
    for socket_path in glob.glob(f"{deployment}/nodes/*/admin.sock"):
        status = fetch_status(socket_path)
        role = re.findall("orderer|filter|executor", status["name"])[-1]
        counters[role, "writes"] += status["network"]["write_count"]
        for message_type, traffic in status["network"]["traffic"].items():
            counters[role, message_type] += traffic["sent_messages"]
        if role == "executor":
            counters["all", "blocks"] += sum(each["height"] for each in status["collections"]) / EXECUTORS_PER_CLUSTER
        for path in glob.glob(f"/proc/{status['pid']}/task/*/schedstat"):
            with open(path) as statistics:
                run_ns, _, switch_count = map(int, statistics.read().split())
            counters[role, "cpu_ms"] += run_ns / 1e6
            counters["all", "cpu_ms"] += run_ns / 1e6
            counters[role, "switches"] += switch_count
    with open("/proc/stat") as statistics:
        user, nice, system, _, _, irq, softirq = map(int, statistics.readline().split()[1:8])
    counters["all", "machine_ms"] = (user + nice + system + irq + softirq) * 1000 / os.sysconf("SC_CLK_TCK")
    return counters


def print_counts(deployment, delay_seconds, duration_seconds):
    time.sleep(delay_seconds)
    started_at, first = time.monotonic(), read_counters(deployment)
    time.sleep(duration_seconds)
    elapsed_seconds, counters = time.monotonic() - started_at, read_counters(deployment) - first
    block_count = counters.pop(("all", "blocks"))
    print(f"{block_count / elapsed_seconds:.0f} cluster blocks/s")
    for role in "all", "orderer", "filter", "executor":
        averages = [(name, count / block_count) for (owner, name), count in counters.most_common() if owner == role]
        print(role, *(f"{name}={average:.1f}" for name, average in averages if average >= 0.3))


if __name__ == "__main__":
    print_counts(sys.argv[1], float(sys.argv[2]), float(sys.argv[3]))
