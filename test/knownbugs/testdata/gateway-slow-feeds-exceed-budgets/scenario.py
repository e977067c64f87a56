"""Opens 120 feeds on a backlog of 100 MB whose readers pause for 25 s. --control starts them after the backlog."""
import time
from gateway import *
from harness import *

FEED_COUNT, MAX_MEBIBYTES = 120, 1200


def list_violations(is_control):
    start_deployment("companies: [a]\nshards: 4\n" + SINGLE_NODE_TIERS)
    gateway = Gateway("a")
    for _ in range(60):
        status, body = gateway.submit_transaction("a", [{"op": "put", "key": f"key{index}", "value": "x" * 250000} for index in range(7)])
        if status != 200:
            raise RuntimeError(f"the put got status {status}: {body}")
    responses = [gateway.open_response("GET", "a/feed", **({} if is_control else {"after": 0})) for _ in range(FEED_COUNT)]
    time.sleep(25)
    peak_mebibytes = gateway.get_peak_mebibytes()
    print(f"peak resident memory: {peak_mebibytes} MiB")
    return [f"{len(responses)} slow feeds took the gateway to {peak_mebibytes} MiB"] if peak_mebibytes > MAX_MEBIBYTES else []


run_scenario(list_violations)
