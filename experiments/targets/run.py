#!/usr/bin/env python3
"""Runs a workload on a new local deployment of any version, prints one line per phase, and checks the history.

Other flags go to "cordon bench run". A line has the completed tx/s, the local (L) and cross-cluster (X) p50/p99 in ms,
the cores of the nodes + the generator, the nodes' resident GiB, and their CPU time per block and cluster.
"""
import argparse
import collections
import concurrent.futures
import http.client
import json
import pathlib
import re
import socket
import statistics
import subprocess
import tempfile
import time


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("workload")
    parser.add_argument("--cordon", default="./cordon", help="program of the nodes")
    parser.add_argument("--generator", help="program that offers the load and checks the history; default --cordon")
    parser.add_argument("--record-scale", default="1")
    parser.add_argument("--shards", type=int)
    parser.add_argument("--rates", type=int, nargs="+", help="replace the phases with the last one's mix at each of these rates")
    parser.add_argument("--seconds", type=int, default=8, help="duration of each of --rates")
    parser.add_argument("--stages", metavar="REGEXP", help="add the median ms of the matching stages, from each phase's third second on")
    return parser.parse_known_args()


def build_workload(arguments):
    workload = json.loads(pathlib.Path(arguments.workload).read_text())
    workload["shards"] = arguments.shards or workload["shards"]
    if arguments.rates:
        mix = workload["phases"][-1]["mix"]
        workload["phases"] = [{"name": f"{index}:{rate}", "duration_s": arguments.seconds, "rate": rate, "mix": mix}
                              for index, rate in enumerate(arguments.rates)]
    return workload


def run_program(*words):
    process = subprocess.run(words, capture_output=True, text=True)
    if process.returncode != 0:
        raise RuntimeError(f"{' '.join(words[1:3])} failed: {process.stderr.strip()[-400:]}")
    return process.stdout


def take_latencies(node):
    connection = http.client.HTTPConnection("node")
    connection.sock = socket.socket(socket.AF_UNIX)
    connection.sock.connect(str(pathlib.Path(node["data_directory"]).with_name("admin.sock")))
    connection.request("POST", "/latency")
    return json.load(connection.getresponse())


def sample_stages(nodes, phases, start_time, pattern):
    """Returns, by phase, a line with the median node's median of each stage. A filter's stages are named after its row."""
    lines = {}
    for phase in phases:
        for sample_time in start_time + 2, start_time + phase["duration_s"] - 0.2:
            time.sleep(max(sample_time - time.time(), 0))
            samples = [(node["name"], take_latencies(node)) for node in nodes]
        medians = collections.defaultdict(list)
        for name, stages in samples:
            for stage, latency in stages.items():
                if latency["count"] > 3 and re.search(pattern, stage):
                    medians[stage.replace("filter", "".join(re.findall(r"row\d", name)))].append(latency["p50_ms"])
        lines[phase["name"]] = " ".join(f"{stage} {statistics.median(values):.3g}" for stage, values in sorted(medians.items()))
        start_time += phase["duration_s"]
    return lines


def format_latency(milliseconds):
    return "inf" if milliseconds is None else f"{milliseconds:.{1 if milliseconds < 20 else 0}f}"


def format_phase(phase):
    words = [phase["name"], f"{phase['completed_per_s']:.0f}/s"]
    for label, key in ("L", "local"), ("X", "cross_cluster"), ("answered ", "answered"):
        if phase.get(key, {}).get("count"):
            words.append(f"{label}{format_latency(phase[key]['p50_ms'])}/{format_latency(phase[key]['p99_ms'])}")
    words += [f"{status} {phase[status]}" for status in ("dropped", "unknown") if phase[status]]
    resources = phase.get("resources", [])
    nodes = [resource for resource in resources if resource["role"] != "generator"]
    node_cores = sum(resource["cores"] for resource in nodes)
    words.append(f"{node_cores:.1f}+{sum(resource['cores'] for resource in resources) - node_cores:.1f}c")
    words.append(f"{sum(resource['resident_bytes'] for resource in nodes) / 2**30:.1f}G")
    if phase.get("cluster_blocks"):
        words.append(f"{sum(resource.get('cpu_us_per_block', 0) for resource in nodes) / 1000:.1f}ms/b")
    return " ".join(words)


def main():
    arguments, run_flags = parse_arguments()
    generator = arguments.generator or arguments.cordon
    with tempfile.TemporaryDirectory() as root:
        workload, stage_sampler = build_workload(arguments), None
        pathlib.Path(root, "workload.json").write_text(json.dumps(workload))
        workload_flag, directory_flag, history_flag = f"--workload={root}/workload.json", f"--dir={root}/deployment", f"--history={root}/history"
        scale_flag = f"--record-scale={arguments.record_scale}"
        run_program(arguments.cordon, "bench", "prepare", workload_flag, directory_flag, scale_flag)
        try:
            run_program(arguments.cordon, "dev", "up", directory_flag)
            if arguments.stages:
                nodes, start_time = json.loads(run_program(arguments.cordon, "dev", "status", "--json", directory_flag)), int(time.time() + 4)
                run_flags.append(f"--start-at={start_time}")
                stage_sampler = concurrent.futures.ThreadPoolExecutor().submit(sample_stages, nodes, workload["phases"], start_time, arguments.stages)
            summary = json.loads(run_program(generator, "bench", "run", "--json", workload_flag, directory_flag, history_flag, scale_flag, *run_flags))
            logs = pathlib.Path(root, "deployment/nodes").glob("*/*.log")
            new_leader_count = sum(log.read_bytes().count(b"new leader") for log in logs)
        finally:
            run_program(arguments.cordon, "dev", "down", directory_flag)
        for phase in summary["phases"]:
            if phase["name"] not in ("warmup", "readback"):
                print(format_phase(phase), stage_sampler.result()[phase["name"]] if stage_sampler else "")
        print(f"{new_leader_count} new leader lines", end="; ")
        try:
            run_program(generator, "bench", "check", workload_flag, history_flag)
            print("check passed")
        except RuntimeError as error:
            print(str(error).splitlines()[-1][-200:])
            run_program(generator, "bench", "check", "--allow-dropped", workload_flag, history_flag)
            print("check passed with --allow-dropped")


try:
    main()
except RuntimeError as error:
    raise SystemExit(error) from None
