#!/usr/bin/env python3
"""Empties one executor of a running local deployment under load, and prints where the time of its rebuild goes.

usage: rebuild.py CORDON DIRECTORY WORKLOAD [--evict]

--evict drops the peers' files from the page cache once a second, like a state that is larger than memory.
"""
import collections, glob, json, os, re, shutil, signal, subprocess, sys, time

cordon, directory, workload = sys.argv[1:4]
STAGE_PATTERN = re.compile("the genesis|the state of blocks|the history")


def run_command(*arguments):
    return subprocess.run([cordon, *arguments], capture_output=True, text=True).stdout


def list_executors():
    return [node for node in json.loads(run_command("dev", "status", "--dir", directory, "--json")) if node["role"] == "executor"]


def read_cpu_seconds(pid):
    return sum(int(field) for field in open(f"/proc/{pid}/stat").read().split()[13:15]) / os.sysconf("SC_CLK_TCK")


def measure_disk_bytes(node):
    return int(subprocess.run(["du", "-sB1", node["data_directory"]], capture_output=True, text=True).stdout.split()[0])


def evict_files(node):
    for path in glob.glob(node["data_directory"] + "/**/*.cordon", recursive=True):
        try:
            with open(path) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:
            pass


def find_stage(node):
    config_path = os.path.dirname(node["data_directory"]) + "/config.json"
    match = STAGE_PATTERN.search(run_command("status", "--config", config_path))
    log = open(os.path.dirname(config_path) + "/node.log").read()
    is_fetching_snapshot = log.rfind("fetching a snapshot") > max(log.rfind("fetched a snapshot"), log.rfind("abandoned a snapshot"))
    return "the snapshot" if is_fetching_snapshot else match.group(0) if match else "the rest"


emptied = list_executors()[0]
os.kill(emptied["pid"], signal.SIGKILL)
time.sleep(1)
shutil.rmtree(emptied["data_directory"])
history_path = directory + "/rebuild.zst"
load = subprocess.Popen([cordon, "bench", "run", "--workload", workload, "--dir", directory, "--history", history_path, "--allow-used"],
                        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(10)
start_time = previous_time = time.monotonic()
starter = subprocess.Popen([cordon, "dev", "start", "--dir", directory, emptied["name"]], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(0.5)
executors, totals, peak_bytes = list_executors(), collections.defaultdict(lambda: [0, 0, 0]), 0
previous_cpu = [read_cpu_seconds(node["pid"]) for node in executors]
while not list_executors()[0]["ready"]:
    stage = find_stage(emptied)
    for peer in executors[1:] if "--evict" in sys.argv else []:
        evict_files(peer)
    time.sleep(1)
    now, cpu = time.monotonic(), [read_cpu_seconds(node["pid"]) for node in executors]
    for index, amount in enumerate([now - previous_time, cpu[0] - previous_cpu[0], (sum(cpu[1:]) - sum(previous_cpu[1:])) / len(cpu[1:])]):
        totals[stage][index] += amount
    previous_time, previous_cpu, peak_bytes = now, cpu, max(peak_bytes, measure_disk_bytes(emptied))
print(f"ready after {time.monotonic() - start_time:.0f} s; the store has {measure_disk_bytes(emptied) / 1e9:.1f} GB, and took at most {peak_bytes / 1e9:.1f}")
for stage, (seconds, own_cpu, peer_cpu) in totals.items():
    print(f"  {stage}: {seconds:.0f} s, {own_cpu / seconds:.2f} cores; each peer {peer_cpu / seconds:.2f}")
load.send_signal(signal.SIGINT)
load.wait()
print(*(line for line in run_command("bench", "report", "--workload", workload, "--history", history_path).splitlines() if "local p99" in line or "gap" in line), sep="\n")
os.remove(history_path)
