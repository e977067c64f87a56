#!/usr/bin/env python3
"""Take this machine's part in one run of a trial, on a new deployment. All machines get the same --start-at.

A node's machine preloads and starts its node, samples it, and applies the faults. A generator offers its part of the load.
The last machine collects the histories, and summarizes and checks them. Each writes files that start with LABEL.
"""
import argparse
import gzip
import json
import lzma
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

PROBE_PORT, HISTORY_PORT = 9000, 9001
# The generators' readiness reads take up to this long.
GENERATOR_LEAD_S = 22
# The generators drain and read back for up to this long.
HISTORY_TIMEOUT_S = 400


def copy_node_file(source: str, destination: str) -> None:
    """Link the tables of preloaded records, which never change, and copy every other file."""
    if Path(source).name.startswith("genesis-"):
        os.link(source, destination)
    else:
        shutil.copy2(source, destination)


class Machine:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.trial = json.loads((arguments.trial_directory / "trial.json").read_text())
        self.workload = json.loads(arguments.workload.read_text())
        self.cordon, self.deployment = arguments.trial_directory / "cordon", arguments.trial_directory / "deployment"
        self.workload_flags = ["--workload", arguments.workload, "--record-scale", self.trial["record_scale"]]
        self.addresses = dict(line.split()[:2] for line in (self.deployment / "machines.txt").read_text().splitlines())
        self.node = next((name for name, address in self.addresses.items() if address == arguments.address), "")
        self.node_directory, self.pid_path = arguments.state_directory / "node", arguments.state_directory / "pid"

    def get_output_path(self, suffix: str) -> Path:
        return Path(self.arguments.output_directory) / f"{self.arguments.label}.{suffix}"

    def sleep_until(self, offset_s: float) -> None:
        time.sleep(max(self.arguments.start_at + offset_s - time.time(), 0))

    def start_process(self, command: list[Any], log_suffix: str) -> None:
        """Start the one process that outlives this script, in place of the previous one."""
        self.kill_process()
        with self.get_output_path(log_suffix).open("a") as log:
            self.pid_path.write_text(str(subprocess.Popen(command, stdout=log, stderr=log).pid))

    def kill_process(self) -> None:
        with suppress(FileNotFoundError, ProcessLookupError):
            pid = int(self.pid_path.read_text())
            self.pid_path.unlink()
            os.kill(pid, signal.SIGKILL)

    def start_node(self) -> None:
        self.start_process([self.cordon, "node", "--config", self.node_directory / "config.json"], "node.log")

    def request_node(self, method: str, path: str) -> bytes:
        command = ["curl", "--silent", "--fail", "--request", method, "--unix-socket", str(self.node_directory / "admin.sock"), f"http://node{path}"]
        return subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout

    def is_killed(self) -> bool:
        """Choose a filter and an executor of each cluster, and the leader of the first collection that is led from there."""
        if "orderer" not in self.node:
            return self.node.endswith(("row0-filter0", "executor0"))
        cluster = self.node.rpartition("-")[0]
        leaders = {each["name"]: each.get("leader", "") for each in json.loads(self.request_node("GET", "/status"))["collections"]}
        by_priority = sorted(self.workload["collections"], key=lambda each: (len(each["members"]) > 1, each["name"] != "all"))
        candidates = (leaders.get(each["name"], "") for each in by_priority)
        return self.node == next((name for name in candidates if name.startswith(f"{cluster}-")), f"{cluster}-orderer0")

    def apply_fault(self, start_s: float, duration_s: float) -> None:
        # All orderers of a cluster must decide before the fault changes a leader.
        self.sleep_until(start_s - 0.3)
        if self.is_killed():
            self.sleep_until(start_s + 0.2)
            self.kill_process()
            self.get_output_path("killed").write_text(self.node + "\n")
            self.sleep_until(start_s + duration_s)
            self.start_node()

    def take_trace(self, start_s: float, duration_s: float) -> None:
        self.sleep_until(start_s)
        trace = self.request_node("POST", f"/trace?seconds={duration_s - 0.5}")
        self.sleep_until(sum(phase["duration_s"] for phase in self.workload["phases"]))
        self.get_output_path(f"{self.node}.trace.xz").write_bytes(lzma.compress(trace, preset=1))

    def take_profile(self, start_s: float, duration_s: float) -> None:
        self.sleep_until(start_s)
        self.get_output_path(f"{self.node}.pprof").write_bytes(self.request_node("GET", f"/debug/pprof/profile?seconds={int(duration_s)}"))

    def record_processor_times(self) -> None:
        """Write the machine's ticks for each second of the load, in the columns of /proc/stat."""
        with self.get_output_path("ticks.txt").open("w") as output:
            for second in range(sum(phase["duration_s"] for phase in self.workload["phases"]) + 1):
                self.sleep_until(second)
                print(second, *Path("/proc/stat").read_text().split()[1:9], file=output)

    def reset_node(self) -> None:
        """Preload the node in a trial directory's first run, and restore that state in its later runs."""
        self.kill_process()
        shutil.rmtree(self.node_directory, ignore_errors=True)
        preloaded_directory = self.arguments.state_directory / "preloaded" / self.arguments.trial_directory.name
        if preloaded_directory.exists():
            shutil.copytree(preloaded_directory, self.node_directory, copy_function=copy_node_file)
            return
        subprocess.run([self.cordon, "bench", "preload", *self.workload_flags, "--config", self.deployment / "nodes" / self.node / "config.json",
                        "--output", self.node_directory], check=True)
        shutil.copytree(self.node_directory, preloaded_directory, copy_function=copy_node_file)

    def run_node(self) -> None:
        self.reset_node()
        self.start_node()
        print(f"started {self.arguments.start_at - time.time():.0f} s before the load", flush=True)
        actions: dict[str, Callable[[float, float], None]] = {"killed": self.apply_fault, "traced": self.take_trace, "profiled": self.take_profile}
        start_s = 0.0
        for phase in self.workload["phases"]:
            if phase["name"] in actions:
                threading.Thread(target=actions[phase["name"]], args=(start_s, phase["duration_s"])).start()
            start_s += phase["duration_s"]
        next_peer = self.node[:-1] + str(int(self.node[-1]) + 1)
        probed_address = self.addresses.get(next_peer, self.addresses[self.node[:-1] + "0"])
        samples = subprocess.run([self.arguments.sampler, "record", "--workload", self.arguments.workload, "--socket", self.node_directory / "admin.sock",
                                  "--start-at", str(self.arguments.start_at), "--listen", f"{self.arguments.address}:{PROBE_PORT}", "--probe", f"{probed_address}:{PROBE_PORT}"],
                                 stdout=subprocess.PIPE, check=False).stdout
        self.get_output_path("samples.jsonl.gz").write_bytes(gzip.compress(samples))
        if self.arguments.end_at:
            self.sleep_until(self.arguments.end_at - self.arguments.start_at)
            self.kill_process()

    def run_generator(self) -> None:
        state_directory, generators = self.arguments.state_directory, self.trial["generators"]
        served_directory, deployment, history = state_directory / "histories", state_directory / "deployment", state_directory / "part.jsonl.zst"
        if not served_directory.exists():
            served_directory.mkdir()
            self.start_process([sys.executable, "-m", "http.server", "--bind", self.arguments.address, "--directory", served_directory, str(HISTORY_PORT)], "server.log")
        shutil.rmtree(deployment, ignore_errors=True)
        shutil.copytree(self.deployment, deployment)
        history.unlink(missing_ok=True)
        self.sleep_until(-GENERATOR_LEAD_S)
        subprocess.run([self.cordon, "bench", "run", *self.workload_flags, "--dir", deployment, "--history", history, "--window", "5s",
                        "--part", f"{generators.index(self.arguments.address)}/{len(generators)}", "--part-companies", self.trial["part_companies"],
                        "--start-at", str(self.arguments.start_at)], check=False, timeout=self.arguments.end_at and self.arguments.end_at - time.time())
        print(f"finished {time.time() - self.arguments.start_at:.0f} s after the start", flush=True)
        history.rename(served_directory / f"{self.arguments.label}.jsonl.zst")

    def download_history(self, address: str, path: Path) -> None:
        deadline = time.time() + HISTORY_TIMEOUT_S
        while time.time() < deadline:
            with suppress(OSError):
                urllib.request.urlretrieve(f"http://{address}:{HISTORY_PORT}/{self.arguments.label}.jsonl.zst", path)
                return
            time.sleep(1)
        sys.exit(f"the generator at {address} has no history after {HISTORY_TIMEOUT_S} s")

    def run_checker(self) -> None:
        directory = self.arguments.state_directory / self.arguments.label
        directory.mkdir()
        history, parts = directory / "merged.jsonl.zst", {address: directory / f"{address}.jsonl.zst" for address in self.trial["generators"]}
        self.sleep_until(sum(phase["duration_s"] for phase in self.workload["phases"]))
        for address, path in parts.items():
            self.download_history(address, path)
        subprocess.run([self.cordon, "bench", "merge", "--history", history, "--clock-error", "100ms", *parts.values()], check=True)
        flags = ["--workload", self.arguments.workload, "--history", history]
        for suffix, command in {
            "report.json": [self.cordon, "bench", "report", *flags, "--json", "--window", "5s"],
            "check.txt": [self.cordon, "bench", "check", *flags, "--allow-dropped"],
            "clusters.txt": [self.arguments.sampler, "clusters", *flags],
        }.items():
            with self.get_output_path(suffix).open("w") as output:
                print(suffix, "exit code", subprocess.run(command, stdout=output, check=False).returncode, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("label")
    parser.add_argument("trial_directory", type=Path, help="the output of prepare.py")
    parser.add_argument("workload", type=Path, help="an output of write_runs.py")
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument("--start-at", type=int, help=f"Unix seconds; allow for the first run's preload, and {GENERATOR_LEAD_S} s more")
    action.add_argument("--preload", action="store_true", help="only preload, so that no run has to allow for it")
    parser.add_argument("--end-at", type=int, help="Unix seconds at which the node or generator is killed, so that it cannot disturb the next run")
    parser.add_argument("--address", required=True, help="this machine's")
    parser.add_argument("--sampler", type=Path, required=True, help="the program experiments/sampler")
    parser.add_argument("--state-directory", type=Path, required=True, help="the same for all runs")
    parser.add_argument("--output-directory", type=Path, required=True)
    machine = Machine(parser.parse_args())
    if machine.arguments.preload:
        if machine.node:
            machine.reset_node()
        return
    threading.Thread(target=machine.record_processor_times).start()
    if machine.node:
        machine.run_node()
    elif machine.arguments.address in machine.trial["generators"]:
        machine.run_generator()
    elif machine.arguments.address == machine.trial["checker"]:
        machine.run_checker()


if __name__ == "__main__":
    main()
