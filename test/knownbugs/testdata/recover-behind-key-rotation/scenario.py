"""With --replacement, loses the company directory after step 4 of an executor's replacement, and follows "Recover from a loss". --control runs step 5 first.
By default it instead loses it, with the remaining updates, after the executors have applied a key rotation."""
from consortium import *


def run_recovery(c, is_control):
    c.provision_and_start()
    shutil.copytree("companies/a", "backup")
    c.update_nodes("a")
    if "--replacement" not in sys.argv:
        c.rotate_keys("a", "a")
        c.apply_updates(c.write_updates("a"), [] if is_control else c.list_nodes("a", "orderer"))
    else:
        c.reshare_key("a-s0-executor1")
        c.start_nodes("a-s0-executor1")
        c.wait_until_ready(*c.list_nodes())
        if is_control:
            c.update_nodes("a")
    shutil.rmtree("companies/a")
    shutil.copytree("backup", "companies/a")
    log_message(c.run_as("a", "company recover --from", c.get_config("a-s0-orderer0"), "--from", c.get_config("a-s0-orderer1")).output)
    for attempt in range(3):  # Each attempt has a higher revision.
        output = c.write_updates("a")
        results = [c.apply_update(output, node, check=False) for node in c.list_nodes("a", "executor")]
        if not any(result.returncode for result in results):
            return None
        log_message(results[0].output)
    try:
        c.replace_executor("a-s0-executor2")
    except CommandError as error:
        return f"{sum(result.returncode != 0 for result in results)} of 3 executors refuse every update, and none can be replaced: {error}"


run_scenario(Consortium(["a"]), run_recovery)
