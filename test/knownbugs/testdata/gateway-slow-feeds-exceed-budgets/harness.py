"""Starts a local deployment, and runs cordon commands against it."""
import json
import os
import subprocess
import sys
import traceback

SINGLE_NODE_TIERS = "orderer_faults: 0\nexecutor_faults: 0\nfilter_faults: 0\n"


def run_command(*arguments, check=True, timeout=300, **options):
    result = subprocess.run([str(a) for a in arguments], capture_output=True, text=True, timeout=timeout, **options)
    if check and result.returncode != 0:
        raise RuntimeError(f"{str(arguments)[:200]} exited with {result.returncode}: {result.stderr.strip()[-800:]}")
    return result


def run_json(*arguments, **options):
    return json.loads(run_command("cordon", *arguments, "--json", **options).stdout)


def write_file(path, content):
    with open(path, "w", newline="") as file:
        file.write(content)
    return path


def start_deployment(consortium):
    run_command("cordon", "dev", "up", "--config", write_file("consortium.yaml", consortium))


def approve_source(collection, name, source, company, *flags, check=True):
    return run_command("cordon", "contract", "approve", collection, "-", "--name", name, "--as", company, *flags, input=source, check=check)


def run_scenario(list_violations):
    """Exits with 1 if list_violations(is_control) returns any, with 0 if none, and with 2 on an exception."""
    try:
        violations = list_violations("--control" in sys.argv)
        status, verdict = (1, "BUG: " + "; ".join(violations)) if violations else (0, "OK: the system behaved as promised")
    except Exception as error:
        traceback.print_exc()
        status, verdict = 2, f"SCRIPT FAILED: {error}"
    finally:
        if os.path.exists(".cordon/deployment.json"):
            run_command("cordon", "dev", "down", check=False)
    print(verdict)
    sys.exit(status)
