"""While b's executor of shard 1 is stopped, a's call of a removed function stops b's shard 0. --control calls the remaining function."""
from harness import *


def list_violations(is_control):
    start_deployment("companies: [a, b]\ncollections: [{name: all, members: [a, b]}]\nshards: 2\n" + SINGLE_NODE_TIERS)
    key = find_shard_key("stock", 0, 2)
    build_function = lambda name: f"def {name}_keys(args): return [write('{key}')]\ndef {name}(ctx, args): return 1\n"
    for source in build_function("kept") + build_function("removed"), build_function("kept"):
        for company in "ab":
            approve_source("all", "stock", source, company)
    put_record = lambda: run_command("cordon", "put", "all", find_shard_key("other", 0, 2), "1", "--as", "b", "--timeout", "20s", check=False)
    run_command("cordon", "dev", "stop", "b-s1-executor0")
    assert put_record().returncode == 0
    call = run_command("cordon", "contract", "call", "all", "stock", "kept" if is_control else "removed",
                       "--idempotency-key", "order-1", "--as", "a", check=False)
    print("call:", call.returncode, (call.stdout + call.stderr).strip())
    later = put_record()
    run_command("cordon", "dev", "start", "b-s1-executor0")
    assert put_record().returncode == 0
    return [] if later.returncode == 0 else [f"after a's call, b's put on its running shard fails: {later.stderr.strip().splitlines()[0]}"]


run_scenario(list_violations)
