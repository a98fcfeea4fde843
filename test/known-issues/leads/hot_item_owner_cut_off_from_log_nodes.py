"""One API node that cannot reach the log nodes stalls the other API nodes' writes to its hot items for 4 to 5 s.

Steps, as root:
1. Start three API nodes, three nodes with sequencer and storage, and three with only the log role.
2. Send bursts of four puts to each of nine items, only through the second and third API node.
3. Drop the packets between the first API node and the log nodes. --control cuts it off from all store nodes, which is the larger fault.

Expected: no write takes over 2 s.
Got: writes to the items that the first node owns wait for up to 5 s, which is their deadline. With --control they wait under 1 s.

Cause: AnswerProbe (internal/table/hotkey/peer.go) gets a read version and reads, but commits nothing. So the owner passes each
probe, and keeps its queues until its heartbeat is 4 s old and the summary shows that.
"""
import collections
from concurrent.futures import ThreadPoolExecutor

from _regions import *

ITEM_COUNT, WRITES_PER_BURST, MAX_LATENCY = 9, 4, 2
stores = [Node("store", f"store-{index}", "", "abc"[index % 3], "--roles=" + ("sequencer,storage" if index < 3 else "log")) for index in range(6)]
cut_off_node, *healthy_nodes = (Node("api", f"api-{zone}", "", zone) for zone in "abc")
start_nodes(NODES)
run_successfully("init")
create_table(cut_off_node.endpoint, "accounts")
wait_until_healthy()
time.sleep(3)


def put_item(node: Node, key: str) -> tuple[float, str]:
    """Returns the latency and the outcome."""
    start_time = time.monotonic()
    response = try_call(node, "PutItem", {"TableName": "accounts", "Item": {"pk": {"S": key}, "value": {"S": uuid.uuid4().hex}}})
    return time.monotonic() - start_time, get_error_code(response) or "OK"


def send_bursts(executor: ThreadPoolExecutor, duration: float) -> list:
    futures, deadline = [], time.monotonic() + duration
    while time.monotonic() < deadline:
        futures += [executor.submit(put_item, healthy_nodes[index % 2], f"merchant-{item_index}")
                    for item_index in range(ITEM_COUNT) for index in range(WRITES_PER_BURST)]
        time.sleep(0.2)
    return futures


with ThreadPoolExecutor(800) as pool:
    send_bursts(pool, 5)
    block_connections([cut_off_node], stores if IS_CONTROL else stores[3:])
    results = [future.result() for future in send_bursts(pool, 12)]
max_latency = max(latency for latency, _ in results)
report_result(max_latency < MAX_LATENCY, f"the slowest write took {max_latency:.1f} s; outcomes: {dict(collections.Counter(outcome for _, outcome in results))}")
