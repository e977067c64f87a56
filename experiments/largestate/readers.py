#!/usr/bin/env python3
"""Measures a feed, an export and a mirror behind a round trip, beside inserts on one shard, and the writers' latency.

usage: readers.py CORDON DIRECTORY [ROUND_TRIP_MS [WRITES_PER_SECOND [READER...]]]
"""
import json, os, queue, shutil, socket, sqlite3, subprocess, sys, threading, time, urllib.request

DURATION_S, KEY_COUNT, PRELOADED_COUNT = 20, 10, 2_000_000
EXPORTED_LINE_BYTES = 330
READERS = ("mirror", "watch", "gateway", "scan", "export", "mirror-snapshot")


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def forward_with_delay(source, destination):
    chunks = queue.SimpleQueue()

    def send_chunks():
        while True:
            due_time, data = chunks.get()
            time.sleep(max(0, due_time - time.monotonic()))
            destination.sendall(data)

    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    start_thread(send_chunks)
    while data := source.recv(1 << 20):
        chunks.put((time.monotonic() + round_trip_ms / 2000, data))


def start_proxy(address):
    listener, (host, port) = socket.create_server(("127.0.0.1", 0)), address.rsplit(":", 1)

    def accept_connections():
        while True:
            pair = listener.accept()[0], socket.create_connection((host, int(port)))
            start_thread(forward_with_delay, *pair)
            start_thread(forward_with_delay, *reversed(pair))

    start_thread(accept_connections)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def run_command(*arguments):
    return subprocess.run([cordon, *arguments], check=True, capture_output=True, text=True).stdout


def count_markers(stream, marker, counts):
    while data := stream.read1(1 << 20):
        counts[0] += data.count(marker)


def start_reader(cordon, directory, reader, profile_path):
    """Returns the reader's process or None, and a function that returns the number of records that it has read."""
    counts, database_path = [0], f"{directory}/{reader}.db"
    start = lambda *arguments: subprocess.Popen([cordon, *arguments, "--profile", profile_path], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    if reader == "none":
        return None, lambda: 0
    if reader.startswith("mirror"):
        count_rows = lambda: sqlite3.connect(database_path).execute("SELECT max(rowid) FROM cordon_history").fetchone()[0] or 0
        return start("mirror", "maker", database_path, *(["--prefix", "document/"] if reader == "mirror-snapshot" else [])), count_rows
    if reader == "export":
        process = start("export", "maker", f"{directory}/export.jsonl")
        # The file has no name until it is complete.
        return process, lambda: int(open(f"/proc/{process.pid}/io").read().split()[3]) / EXPORTED_LINE_BYTES
    if reader == "gateway":
        process = start("gateway", "--listen", "127.0.0.1:8099", "--token-file", f"{directory}/token")
        time.sleep(1)
        stream = urllib.request.urlopen(urllib.request.Request("http://127.0.0.1:8099/v1/collections/maker/feed", headers={"Authorization": "Bearer " + open(f"{directory}/token").read().strip()}))
    else:
        process = start(*{"watch": ["watch", "maker"], "scan": ["scan", "maker", "document/"]}[reader])
        stream = process.stdout
    start_thread(count_markers, stream, b"document/{", counts)
    return process, lambda: counts[0]


def measure_reader(reader):
    shutil.rmtree(directory, ignore_errors=True)
    os.makedirs(directory)
    mix = {"weight": 1, "operation": "insert", "collections": ["maker"], "keys": KEY_COUNT, "shard_span": 1, "value_bytes": 200, "distribution": {"kind": "uniform"}}
    workload = {
        "shards": 1, "f": 0, "g": 0, "h": 0, "initial_balance": 1, "clients": 64, "companies": ["maker"],
        "collections": [{"name": "maker", "members": ["maker"], "records": PRELOADED_COUNT if reader in ("scan", "export", "mirror-snapshot") else 1, "document_bytes": 200}],
        "phases": [{"name": "inserts", "duration_s": DURATION_S, "rate": write_rate / KEY_COUNT, "mix": [mix]}],
    }
    json.dump(workload, open(f"{directory}/workload.json", "w"))
    flags = ["--workload", f"{directory}/workload.json", "--dir", f"{directory}/nodes"]
    run_command("bench", "prepare", *flags)
    run_command("dev", "up", *flags[2:])
    profile = json.load(open(f"{directory}/nodes/clients/maker/0.json"))
    for orderer in profile["orderers"] if round_trip_ms > 0 else []:
        orderer["address"] = start_proxy(orderer["address"])
    json.dump(profile, open(os.open(f"{directory}/distant.json", os.O_CREAT | os.O_WRONLY, 0o600), "w"))
    process, count_records = start_reader(cordon, directory, reader, f"{directory}/distant.json")
    writer = subprocess.Popen([cordon, "bench", "run", *flags, "--history", f"{directory}/history.zst"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    time.sleep(DURATION_S / 4)
    first_count = count_records()
    time.sleep(DURATION_S / 2)
    rate = (count_records() - first_count) / (DURATION_S / 2)
    latencies = next(line for line in writer.communicate()[0].splitlines() if "local latency" in line).split()
    if process:
        process.kill()
    run_command("dev", "down", *flags[2:])
    shutil.rmtree(directory)
    print(f"{reader}: {rate:.0f} records/s; writers' p50 {latencies[3]} ms, p99 {latencies[4]} ms", flush=True)


threading.excepthook = lambda _: None  # A proxy's connections end with their reader.
if __name__ == "__main__":
    cordon, directory = sys.argv[1], sys.argv[2]
    round_trip_ms, write_rate = (int(value) for value in (sys.argv[3:5] + ["100", "30000"][len(sys.argv[3:5]):]))
    for name in sys.argv[5:] or ["none", *READERS]:
        measure_reader(name)
