#!/usr/bin/env python3
"""Measures a feed, an export and a mirror behind a round trip, beside inserts on one shard, and the writers' latency."""
import argparse, glob, json, os, queue, re, shutil, signal, socket, sqlite3, subprocess, sys, threading, time, urllib.request

KEY_COUNT, WARMUP_S = 10, 4
# The preloaded records suffice for a scan of this many a second.
MAX_SCAN_RATE = 70_000
# A phase without a reader lasts ALONE_S. Each measured phase follows GAP_S in which its reader starts, or the previous one's requests drain.
ALONE_S, GAP_S = 35, 4
READERS = ("mirror", "mirror-postgresql", "watch", "gateway", "scan", "export", "mirror-snapshot")
POSTGRESQL_URL = "postgres://mirror@127.0.0.1:5499/postgres"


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
        chunks.put((time.monotonic() + options.round_trip_ms / 2000, data))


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
    return subprocess.run([*node_command, *arguments], check=True, capture_output=True, text=True).stdout


def count_markers(stream, marker, counts):
    while data := stream.read1(1 << 20):
        counts[0] += data.count(marker)


def start_postgresql(directory):
    """Starts a server with the default settings as the user nobody, since PostgreSQL refuses root."""
    binary_directory, path = os.path.dirname(os.path.realpath(shutil.which("postgres"))), f"{directory}/postgresql"
    identity = {"user": "nobody", "cwd": "/"} if os.geteuid() == 0 else {}
    os.mkdir(path)
    if identity:
        shutil.chown(path, "nobody")
    subprocess.run([f"{binary_directory}/initdb", "-D", path, "--no-sync", "--no-locale", "--encoding=UTF8", "--auth=trust", "--username=mirror"], check=True, capture_output=True, **identity)
    server = subprocess.Popen([f"{binary_directory}/postgres", "-D", path, "-h", "127.0.0.1", "-p", "5499", "-k", ""], stderr=subprocess.DEVNULL, **identity)
    time.sleep(1)
    query = lambda text: subprocess.run([f"{binary_directory}/psql", "-Atc", text, POSTGRESQL_URL], capture_output=True, text=True).stdout
    return server, query


def follow_export(process, directory, counts):
    """Counts the lines of the output file, which has no name until it is complete."""
    while not (paths := [path for path in glob.glob(f"/proc/{process.pid}/fd/*") if os.path.realpath(path).startswith(f"{directory}/#")]):
        time.sleep(0.1)
    with open(paths[0], "rb") as output:
        while process.poll() is None:
            count_markers(output, b"document/{", counts)
            time.sleep(0.1)


def build_phase(name, duration_s, write_rate):
    mix = {"weight": 1, "operation": "insert", "collections": ["maker"], "keys": KEY_COUNT, "shard_span": 1, "value_bytes": 200, "distribution": {"kind": "uniform"}}
    return {"name": name, "duration_s": duration_s, "rate": write_rate / KEY_COUNT, "mix": [mix]}


def build_workload(phases, record_count):
    collection = {"name": "maker", "members": ["maker"], "records": record_count, "document_bytes": 200}
    return {"name": "readers", "seed": 1, "shards": 1, "initial_balance": 1, "clients": 64, "companies": ["maker"], "collections": [collection], "phases": phases}


def build_alternating_workload(readers):
    durations = {"warmup": 10, "alone.0": ALONE_S}
    for index, (name, duration_s) in enumerate((reader.split(":") for reader in readers), 1):
        durations |= {f"start.{index}": GAP_S, f"{name}.{index}": int(duration_s), f"drain.{index}": GAP_S, f"alone.{index}": ALONE_S}
    return build_workload([build_phase(name, duration_s, 30000) for name, duration_s in durations.items()], 1)


def start_reader(cordon, directory, reader, profile_path):
    """Returns the reader's processes, and a function that returns the number of records that it has read."""
    counts, database_path = [0], f"{directory}/{reader}.db"
    start = lambda *arguments: subprocess.Popen([cordon, *arguments, "--profile", profile_path], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    if reader == "none":
        return [], lambda: 0
    if reader == "mirror-postgresql":
        server, query = start_postgresql(directory)
        return [start("mirror", "maker", POSTGRESQL_URL, "--from", "0"), server], lambda: KEY_COUNT * int(query("SELECT count(*) FROM cordon_transactions") or 0)
    if reader.startswith("mirror"):
        count_rows = lambda: sqlite3.connect(database_path).execute("SELECT max(rowid) FROM cordon_history").fetchone()[0] or 0
        return [start("mirror", "maker", database_path, *(["--prefix", "document/"] if reader == "mirror-snapshot" else ["--from", "0"]))], count_rows
    if reader == "export":
        process = start("export", "maker", f"{directory}/export.jsonl")
        start_thread(follow_export, process, directory, counts)
        return [process], lambda: counts[0]
    if reader == "gateway":
        process = start("gateway", "--listen", "127.0.0.1:8099", "--token-file", f"{directory}/token")
        time.sleep(1)
        stream = urllib.request.urlopen(urllib.request.Request("http://127.0.0.1:8099/v1/collections/maker/feed", headers={"Authorization": "Bearer " + open(f"{directory}/token").read().strip()}))
    else:
        process = start(*{"watch": ["watch", "maker"], "scan": ["scan", "maker", "document/"]}[reader])
        stream = process.stdout
    start_thread(count_markers, stream, b"document/{", counts)
    return [process], lambda: counts[0]


def stop_processes(processes):
    for process in processes:
        process.send_signal(signal.SIGQUIT)
        process.wait()


def take_stage_latencies():
    """Returns each stage's latencies since the previous call, at the node with the median mean of those with the most samples."""
    by_stage = {}
    for path in glob.glob(f"{node_directory}/nodes/*/admin.sock"):
        answer = subprocess.run(["curl", "-sX", "POST", "--unix-socket", "admin.sock", "http://node/latency"], cwd=os.path.dirname(path), capture_output=True, check=True)
        row_name = "".join(re.findall(r"row(\d)", os.path.basename(os.path.dirname(path))))
        for stage, latency in json.loads(answer.stdout).items():
            by_stage.setdefault(stage + row_name, []).append(latency)
    for stage, latencies in by_stage.items():
        max_count = max(latency["count"] for latency in latencies)
        latencies = sorted((latency for latency in latencies if 2 * latency["count"] >= max_count), key=lambda latency: latency["mean_ms"])
        by_stage[stage] = latencies[len(latencies) // 2]
    return {stage: latency for stage, latency in sorted(by_stage.items()) if latency["count"] > 0}


def measure_reader(reader):
    os.makedirs(directory)
    record_count = MAX_SCAN_RATE * options.duration_s if reader in ("scan", "export", "mirror-snapshot") else 1
    workload = build_workload([build_phase("warmup", WARMUP_S, options.write_rate), build_phase("inserts", options.duration_s, options.write_rate)], record_count)
    workload |= dict.fromkeys("fgh", options.faults)
    json.dump(workload, open(f"{directory}/workload.json", "w"))
    flags = ["--workload", f"{directory}/workload.json", "--dir", node_directory]
    run_command("bench", "prepare", *flags)
    run_command("dev", "up", *flags[2:])
    profile = json.load(open(f"{node_directory}/clients/maker/0.json"))
    for orderer in profile["orderers"] if options.round_trip_ms > 0 else []:
        orderer["address"] = start_proxy(orderer["address"])
    json.dump(profile, open(os.open(f"{directory}/distant.json", os.O_CREAT | os.O_WRONLY, 0o600), "w"))
    processes, count_records = start_reader(cordon, directory, reader, f"{directory}/distant.json")
    while reader == "export" and count_records() == 0:
        time.sleep(0.1)  # The balances precede the documents.
    writer = subprocess.Popen([*node_command, "bench", "run", *flags, "--history", f"{node_directory}/history.zst"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    time.sleep(WARMUP_S + 1)
    take_stage_latencies()
    first_count = count_records()
    time.sleep(options.duration_s - 1)
    rate = (count_records() - first_count) / (options.duration_s - 1)
    stage_latencies = take_stage_latencies() if options.stages else {}
    latencies = [line for line in writer.communicate()[0].splitlines() if "local latency" in line][1].split()
    stop_processes(processes)
    run_command("dev", "down", *flags[2:])
    shutil.rmtree(node_directory)
    shutil.rmtree(directory)
    print(f"{reader}: {rate:.0f} records/s; writers' p50 {latencies[3]} ms, p99 {latencies[4]} ms", flush=True)
    for stage, latency in stage_latencies.items():
        print(f"  {stage} {latency['count']} {latency['p50_ms']:.1f} {latency['p99_ms']:.1f}", flush=True)


threading.excepthook = lambda _: None  # A proxy's connections end with their reader.
if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("readers", nargs="*", default=["none", *READERS])
    parser.add_argument("--cordon", default="cordon", help="the program to measure")
    parser.add_argument("--directory", default="readers-trial", help="a new directory for the reader's files")
    parser.add_argument("--node-directory", help="a new directory for the nodes, if they should use another disk")
    parser.add_argument("--node-cpus", help="the processors of the nodes and the writers, as for taskset")
    parser.add_argument("--round-trip-ms", type=int, default=100)
    parser.add_argument("--write-rate", type=int, default=30000)
    parser.add_argument("--duration-s", type=int, default=45)
    parser.add_argument("--faults", type=int, default=1, help="f, g and h")
    parser.add_argument("--stages", action="store_true", help="also print each stage's sample count, p50 and p99 in ms")
    parser.add_argument("--print-workload", action="store_true", help="print a workload for trial.py, in which each READER:SECONDS alternates with none")
    options = parser.parse_args()
    if options.print_workload:
        print(json.dumps(build_alternating_workload(options.readers)))
        sys.exit()
    cordon, directory = options.cordon, os.path.abspath(options.directory)
    node_directory = options.node_directory or f"{directory}/nodes"
    node_command = [*(["taskset", "-c", options.node_cpus] if options.node_cpus else []), cordon]
    for name in options.readers:
        measure_reader(name)
