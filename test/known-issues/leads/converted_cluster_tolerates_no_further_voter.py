"""After a region's loss, a cluster that was converted from three nodes tolerates no further voter, although the runbook says one.

Steps, as root:
1. Create a cluster of three store nodes in ohio. --control uses five, and so has five voters.
2. Add three nodes each in virginia and oregon, and run `lamina regions`.
3. Destroy ohio, and wait 20 s. Kill one voter, wait 20 s, start it again, and wait 30 s.

Expected: writes continue, or the runbook states this limit.
Got: no write succeeds after the kill, nor after the restart, beside four spare nodes. The status does show a tolerance of 0.

Cause: the count of voters stays three, and a region may have one of them (internal/store/wire/domains.go), so the lost voter
is never replaced. No command raises the count.
"""
from _regions import *

REGIONS = ("ohio", "virginia", "oregon")
first_nodes = create_store_nodes("ohio", 5 if IS_CONTROL else 3)
start_nodes(first_nodes)
run_successfully("init")
api_node = create_api_node("virginia")
start_nodes([*create_store_nodes("virginia", 3), *create_store_nodes("oregon", 3), api_node])
wait_until(lambda: run_cluster_command("regions", *REGIONS).returncode == 0, "lamina regions")
create_table(api_node.endpoint, TABLE)
wait_until(lambda: (status := get_status()).get("healthy") and all(can_be_lost(region, status) for region in REGIONS), "three regions")

destroy_nodes(list_region_nodes("ohio"))
time.sleep(20)
status = get_status()
log_step(f"{status['active_voter_count']} of {status['target_voter_count']} voters are active")
voter_names = [node["name"] for node in status["nodes"] if node["voter"] and node["name"] != status["leader"]]
voter = next(node for node in list_store_nodes() if node.name in voter_names and node.is_running())
writer = Writer(api_node)
wait_until(lambda: writer.acknowledgement_times, "a write after the loss of ohio")
stop_nodes([voter])
failure_time = time.monotonic()
time.sleep(20)
stall = writer.get_longest_stall(failure_time)
voter.start()
restart_time = time.monotonic()
time.sleep(30)
report_result(stall < 10, f"longest time without a write: {stall:.1f} of 20 s after the kill of {voter.name}, "
                          f"and {writer.get_longest_stall(restart_time):.1f} of 30 s after its restart")
