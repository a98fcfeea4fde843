"""The status is healthy and allows the loss of a region, although the two others cannot reach each other.

Steps, as root, on two store nodes and an API node in each of ohio, virginia and oregon, 30 ms apart:
 1. Cut the link between virginia and oregon. Both still reach ohio, which leads. --control omits this.
 2. After 20 s, read the status.
 3. Destroy ohio, and write through the two other API nodes for 15 s.

Expected: the status says that ohio cannot be lost, or writes resume.
Got: "HEALTHY ... any one can be lost now", with no problem or warning for as long as the link is cut. After the loss of
ohio no call succeeds until the link returns. Nothing is lost.

Cause: describeRegionLoss (internal/store/placement/domains.go) counts the voters and log nodes that the leader
reaches. Each voter measures how many nodes it reaches (internal/store/sequencer/succession.go), but only the choice
of the leader uses that. That choice also moves the leader into the one region that reaches both others, so
a cut between any two regions ends in this state.
"""
from _regions import *

REGIONS = ("ohio", "virginia", "oregon")
for region in REGIONS:
    create_store_nodes(region, 2)
api_nodes = [create_api_node(region) for region in REGIONS]
set_region_round_trips(30)
start_nodes(NODES)
run_successfully("init")
create_table(api_nodes[0].endpoint, TABLE)
wait_until_healthy()

if not IS_CONTROL:
    cut_links(list_region_nodes("virginia"), list_region_nodes("oregon"))
writers = [Writer(node, thread_count=2, interval=0.1) for node in api_nodes[1:]]
time.sleep(20)
status = get_status()
log_step(f"healthy: {status['healthy']}, problems: {status['problems']}, regions: {status['regions']}")
if not can_be_lost("ohio", status):
    if IS_CONTROL:
        raise RuntimeError("the status does not allow the loss of ohio")
    report_result(True, "the status does not allow the loss of ohio")

destroy_nodes(list_region_nodes("ohio"))
loss_time = time.monotonic()
time.sleep(15)
stall_seconds = min(writer.get_longest_stall(loss_time) for writer in writers)
report_result(stall_seconds < 10, f"the status allowed the loss of ohio; writes then stalled for {stall_seconds:.1f} of 15 s")
