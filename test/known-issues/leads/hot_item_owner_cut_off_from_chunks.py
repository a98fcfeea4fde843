"""One API node that cannot reach the chunks of a large hot item makes the healthy API nodes fail their writes to that item.

Steps, as root:
1. Start three API nodes and 18 storage nodes. Put items of 13 kB into a table with two ranges each of items, chunks and tokens.
2. Drop the packets between the first API node and the three replicas of one range of chunks. --control cuts it off from all
   store nodes, which is the larger fault.
3. For 25 s, send bursts of four updates to each of six items of that range, only through the two other API nodes.

Expected: those two nodes, which reach every store node, keep serving these items.
Got: up to all writes of the items that the first node owns get OutcomeUnknown after 5 s, for as long as the cut lasts.

Cause: listProbeKeys (internal/table/write/forward.go) has the heads and the token shards, but no chunk, so the owner passes
each probe. The sender then forwards to it again until the deadline (internal/table/outcome/outcome.go). If the unreachable
replicas also have a range of tokens, the probe fails on that, and the queues move.
"""
import collections
from concurrent.futures import ThreadPoolExecutor

from _regions import *

ITEM_COUNT, WRITES_PER_BURST = 6, 4
stores = [Node("store", f"store-{index}", "", "abc"[index % 3], "--roles=" + ("sequencer,log" if index < 3 else "storage")) for index in range(21)]
cut_off_node, *healthy_nodes = (Node("api", f"api-{zone}", "", zone) for zone in "abc")
start_nodes(NODES)
run_successfully("init")
create_table(cut_off_node.endpoint, "accounts", WarmThroughput={"WriteUnitsPerSecond": 2000, "ReadUnitsPerSecond": 6000})
wait_until(lambda: wait_until_healthy()["moving_range_count"] == 0, "the spread of the table")
time.sleep(8)
candidates = [f"merchant-{index}" for index in range(60)]
for key in candidates:
    history = {"L": [{"S": uuid.uuid4().hex} for _ in range(400)]}
    call_successfully(cut_off_node.endpoint, "PutItem", {"TableName": "accounts", "Item": {"pk": {"S": key}, "history": history}})


def is_readable(key: str, attribute: str) -> bool:
    return try_call(cut_off_node, "GetItem", {"TableName": "accounts", "Key": {"pk": {"S": key}}, "ProjectionExpression": attribute}, 2)[0] == 200


def replace_entry(node: Node, key: str) -> tuple[str, str]:
    response = try_call(node, "UpdateItem", {
        "TableName": "accounts", "Key": {"pk": {"S": key}}, "UpdateExpression": "SET history[0] = :entry",
        "ExpressionAttributeValues": {":entry": {"S": uuid.uuid4().hex}}})
    return key, get_error_code(response) or "OK"


def list_keys_with_unreachable_chunks() -> list[str]:
    with ThreadPoolExecutor(len(candidates)) as executor:
        flags = executor.map(lambda key: is_readable(key, "pk") and not is_readable(key, "history"), candidates)
        return list(itertools.compress(candidates, flags))


def find_chunk_replicas(key: str) -> list[Node]:
    """Reads the item until the status lists a hot range of chunks, whose keys start with the byte 0x12."""
    def list_replica_names() -> list[str]:
        for _ in range(200):
            is_readable(key, "history")
        return next((entry["replicas"] for entry in get_status()["hot_ranges"] if entry["begin_prefix"].startswith("12")), [])

    names = wait_until(list_replica_names, "a hot range of chunks")
    return [node for node in stores if node.name in names]


def is_cut_off_node_live() -> bool:
    return any(line.startswith(cut_off_node.name) and " up " in line for line in run_cluster_command("status").stdout.splitlines())


for candidate in candidates[:6]:
    restore_links()
    time.sleep(5)
    replicas = find_chunk_replicas(candidate)
    block_connections([cut_off_node], replicas)
    time.sleep(3)
    hot_keys = list_keys_with_unreachable_chunks()[:ITEM_COUNT]
    log_step(f"{[node.name for node in replicas]}: {hot_keys}")
    if len(hot_keys) == ITEM_COUNT and is_cut_off_node_live():
        break
else:
    raise RuntimeError(f"no set of replicas has the chunks, but not the heads, of {ITEM_COUNT} items")
if IS_CONTROL:
    block_connections([cut_off_node], stores)
time.sleep(6)

with ThreadPoolExecutor(1500) as executor:
    futures, deadline = [], time.monotonic() + 25
    while time.monotonic() < deadline:
        futures += [executor.submit(replace_entry, healthy_nodes[index % 2], key) for key in hot_keys for index in range(WRITES_PER_BURST)]
        time.sleep(0.15)
results = [future.result() for future in futures[len(futures) * 2 // 5:]]
failure_counts = collections.Counter(key for key, outcome in results if outcome != "OK")
report_result(failure_counts.total() <= len(results) / 100,
              f"outcomes after the first 10 s: {dict(collections.Counter(outcome for _, outcome in results))}; "
              f"failures by item, of {len(results) // ITEM_COUNT} writes each: {dict(failure_counts)}")
