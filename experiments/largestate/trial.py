#!/usr/bin/env python3
"""Take this machine's part in one run on one cluster of separate machines, from the output of ../trial/prepare.py.

A node's machine preloads and starts its node, and prints its use of resources once a second. With --empty-at, the first
executor loses its data directory during the load. The first generator offers the load, and then reports and checks it.
The last machine runs a reader of readers.py in each phase that has its name, as in the output of its --print-workload.
"""
import argparse
import json
import mmap
import os
import shutil
import subprocess
import time
from pathlib import Path

from readers import READERS, start_reader, stop_processes

# A reader starts this long before its phase.
READER_LEAD_S = 3

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("step", choices=["preload", "run"])
parser.add_argument("trial_directory", type=Path)
parser.add_argument("workload", type=Path)
parser.add_argument("--address", required=True, help="this machine's")
parser.add_argument("--state-directory", type=Path, required=True)
parser.add_argument("--output-prefix", help="the start of the paths of this run's files")
parser.add_argument("--start-at", type=int, help="Unix seconds; allow 20 s")
parser.add_argument("--empty-at", type=int, help="seconds after the start")
parser.add_argument("--held-memory-mb", type=int, default=0, help="memory of each executor's machine that neither the node nor the page cache may use")
parser.add_argument("--drain-s", type=int, default=15, help="how long the nodes run after the last phase")
parser.add_argument("--generator", type=Path, help="the program that offers the load, if not the trial's")
arguments = parser.parse_args()
trial, cordon = json.loads((arguments.trial_directory / "trial.json").read_text()), arguments.trial_directory / "cordon"
deployment, workload_flags = arguments.trial_directory / "deployment", ["--workload", arguments.workload, "--record-scale", trial["record_scale"]]
node = {line.split()[1]: line.split()[0] for line in (deployment / "machines.txt").read_text().splitlines()}.get(arguments.address)
template_directory, node_directory = arguments.state_directory / "template", arguments.state_directory / "node"


def move_genesis(source: Path, destination: Path) -> None:
    for path in source.glob("data/genesis-*"):
        path.rename(destination / "data" / path.name)


def preload_node() -> None:
    shutil.rmtree(arguments.state_directory, ignore_errors=True)
    arguments.state_directory.mkdir(parents=True)
    subprocess.run([cordon, "bench", "preload", *workload_flags, "--config", deployment / "nodes" / node / "config.json", "--output", template_directory], check=True)


def reset_node() -> None:
    """Restore the preloaded store. The disk has no room for a second genesis, whose tables are the same after a rebuild."""
    move_genesis(node_directory, template_directory)
    shutil.rmtree(node_directory, ignore_errors=True)
    shutil.copytree(template_directory, node_directory, ignore=shutil.ignore_patterns("genesis-*"))
    move_genesis(template_directory, node_directory)


def start_node() -> subprocess.Popen[bytes]:
    with open(f"{arguments.output_prefix}.node.log", "a") as log:
        return subprocess.Popen([cordon, "node", "--config", node_directory / "config.json"], stdout=log, stderr=log)


def take_sample(pid: int) -> dict[str, object]:
    command = ["curl", "--silent", "--max-time", "1", "--unix-socket", str(node_directory / "admin.sock"), "http://node/status"]
    status = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout or "{}")
    process, machine = Path(f"/proc/{pid}/stat").read_text().split(), [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    disk = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    memory_kb = {line.split(":")[0]: int(line.split()[1]) for line in Path("/proc/meminfo").read_text().splitlines()}
    return {
        "page_cache_mb": memory_kb["Cached"] * 1024 // 10**6,
        "time_s": round(time.time() - arguments.start_at, 1), "ready": status.get("ready"), "collections": status.get("collections"), "reason": status.get("reason"),
        "process_cpu_s": (int(process[13]) + int(process[14])) / 100, "idle_s": machine[3] / 100, "iowait_s": machine[4] / 100, "steal_s": machine[7] / 100,
        "resident_mb": int(process[23]) * os.sysconf("SC_PAGE_SIZE") // 10**6, "used_disk_mb": shutil.disk_usage(node_directory).used // 10**6,
        "read_mb": int(disk["read_bytes"]) // 10**6, "written_mb": int(disk["write_bytes"]) // 10**6,
    }


def run_node() -> None:
    reset_node()
    held_bytes = arguments.held_memory_mb * 10**6 if "executor" in node else 0
    held_memory = mmap.mmap(-1, max(held_bytes, 1), flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
    process, empty_at = start_node(), arguments.empty_at if node.endswith("executor0") else None
    end_time = arguments.start_at + sum(phase["duration_s"] for phase in json.loads(arguments.workload.read_text())["phases"])
    with open(f"{arguments.output_prefix}.samples.jsonl", "w", buffering=1) as samples:
        while time.time() < end_time and process.poll() is None:
            if empty_at and time.time() >= arguments.start_at + empty_at:
                process.kill()
                process.wait()
                shutil.rmtree(node_directory / "data")
                process, empty_at = start_node(), None
            time.sleep(1)
            print(json.dumps(take_sample(process.pid)), file=samples)
    time.sleep(arguments.drain_s)
    process.kill()
    held_memory.close()
    # A node of the next run would accept the checkpoints of one that has yet to stop.
    time.sleep(5)


def run_generator() -> None:
    shutil.rmtree(arguments.state_directory, ignore_errors=True)
    shutil.copytree(deployment, arguments.state_directory / "deployment")
    generator, history = arguments.generator or cordon, arguments.state_directory / "history.jsonl.zst"
    time.sleep(max(arguments.start_at - 10 - time.time(), 0))
    subprocess.run([generator, "bench", "run", *workload_flags, "--dir", arguments.state_directory / "deployment", "--history", history,
                    "--start-at", str(arguments.start_at)], check=False)
    for suffix, command in {"report.json": ["report", "--json"], "check.txt": ["check"]}.items():
        with open(f"{arguments.output_prefix}.{suffix}", "w") as output:
            exit_code = subprocess.run([generator, "bench", *command, "--workload", arguments.workload, "--history", history], stdout=output, check=False).returncode
        print(suffix, "exit code", exit_code, flush=True)


def run_readers() -> None:
    end_time = arguments.start_at
    for phase in json.loads(arguments.workload.read_text())["phases"]:
        start_time, end_time, reader = end_time, end_time + phase["duration_s"], phase["name"].split(".")[0]
        if reader in READERS:
            shutil.rmtree(arguments.state_directory, ignore_errors=True)
            arguments.state_directory.mkdir(parents=True)
            time.sleep(max(start_time - READER_LEAD_S - time.time(), 0))
            processes, count_records = start_reader(cordon, arguments.state_directory, reader, deployment / "clients/maker/0.json")
            counts = []
            for sample_time in [*range(start_time, end_time, 10), end_time]:
                time.sleep(max(sample_time - time.time(), 0))
                counts.append(count_records())
            peak_memory = next((line.split()[1] for line in open(f"/proc/{processes[0].pid}/status") if line.startswith("VmHWM")), "unknown")
            print(f"{phase['name']} from {start_time - arguments.start_at} s: {(counts[-1] - counts[0]) / phase['duration_s']:.0f} records/s, {peak_memory} kB; counts {counts}", flush=True)
            stop_processes(processes)


if node:
    preload_node() if arguments.step == "preload" else run_node()
elif arguments.address == trial["generators"][0] and arguments.step == "run":
    run_generator()
elif arguments.address == trial["checker"] and arguments.step == "run":
    run_readers()
