#!/usr/bin/env python3
"""Runs a workload on a new local deployment, and records where each node's time goes. Needs Linux, root, taskset and perf.

summarize.py reads the output directory. Other flags go to "cordon bench run".
"""
import argparse
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("workload")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--cordon", default="./cordon")
    parser.add_argument("--record-scale", default="1")
    parser.add_argument("--node-cores", default="0-25")
    parser.add_argument("--generator-cores", default="26-31")
    parser.add_argument("--no-check", action="store_true", help="interrupt the readback, which an overloaded deployment may never finish")
    return parser.parse_known_args()


def read_threads(pid: int, file_name: str) -> list[str]:
    return [(task / file_name).read_text() for task in Path(f"/proc/{pid}/task").iterdir()]


def get_state(pid: int) -> str:
    """Returns R if a thread is runnable, otherwise D if one waits for the disk, otherwise S."""
    states = {line.rpartition(") ")[2][0] for line in read_threads(pid, "stat")}
    return next((state for state in "RD" if state in states), "S")


def get_scheduler_seconds(pid: int) -> list[float]:
    """Returns the threads' total seconds on a core and in the run queue."""
    rows = [line.split() for line in read_threads(pid, "schedstat")]
    return [sum(int(row[column]) for row in rows) / 1e9 for column in (0, 1)]


def get_stages(node: dict) -> dict:
    """Returns the stage latencies since the previous call."""
    connection = http.client.HTTPConnection("node")
    connection.sock = socket.socket(socket.AF_UNIX)
    connection.sock.connect(str(Path(node["data_directory"]).parent / "admin.sock"))
    connection.request("POST", "/latency")
    return json.load(connection.getresponse())


def take_sample(nodes: list[dict]) -> dict:
    return {"time": time.time(), "machine": [Path("/proc/stat").read_text().splitlines()[1:1 + os.cpu_count()]],
            "states": [get_state(node["pid"]) for node in nodes], "seconds": [get_scheduler_seconds(node["pid"]) for node in nodes]}


def main() -> None:
    arguments, run_flags = parse_arguments()
    output = arguments.output_directory
    output.mkdir()
    workload, directory = f"--workload={arguments.workload}", f"--dir={output}/deployment"
    history, scale = f"--history={output}/history.jsonl", f"--record-scale={arguments.record_scale}"
    result: dict = {"samples": [], "stages": {}, "durations": {}, "node_cores": arguments.node_cores}

    def run_step(name: str, *words: str) -> str:
        start_time = time.monotonic()
        text = subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout
        result["durations"][name] = time.monotonic() - start_time
        return text

    run_step("prepare", arguments.cordon, "bench", "prepare", workload, directory, scale)
    try:
        run_step("start", "taskset", "-c", arguments.node_cores, arguments.cordon, "dev", "up", directory)
        nodes = result["nodes"] = json.loads(run_step("status", arguments.cordon, "dev", "status", directory, "--json"))
        subprocess.run(["taskset", "-cp", arguments.generator_cores, str(os.getpid())], check=True, stdout=subprocess.DEVNULL)
        with (output / "summary.json").open("w") as summary, (output / "progress.log").open("w") as progress:
            generator = subprocess.Popen([arguments.cordon, "bench", "run", "--json", workload, directory, history, scale, *run_flags],
                                         stdout=summary, stderr=progress)
        profiler, phase = None, ""
        while generator.poll() is None:
            started = [line.partition(":")[0] for line in (output / "progress.log").read_text().splitlines() if ": started" in line]
            if started and started[-1] != phase:
                result["stages"][phase] = [get_stages(node) for node in nodes]
                phase = started[-1]
                if phase == "readback" and arguments.no_check:
                    generator.send_signal(signal.SIGINT)
                if len(started) == 2:
                    profiler = subprocess.Popen(["perf", "record", "-q", "-g", "-F", "49", "-e", "cpu-clock", "-C", arguments.node_cores,
                                                 "-D", "5000", "-o", f"{output}/perf.data", "sleep", "25"])
            result["samples"].append(take_sample(nodes))
            time.sleep(1)
        if (generator.returncode != 0 and not (arguments.no_check and phase == "readback")) or profiler is None or profiler.wait() != 0:
            raise RuntimeError(f"the load or perf failed; see {output}/progress.log")
    finally:
        subprocess.run([arguments.cordon, "dev", "down", directory], check=True)
        (output / "record.json").write_text(json.dumps(result))
    shutil.rmtree(output / "deployment")
    if not arguments.no_check:
        subprocess.run([arguments.cordon, "bench", "check", workload, history, "--allow-dropped"], check=True)


if __name__ == "__main__":
    main()
