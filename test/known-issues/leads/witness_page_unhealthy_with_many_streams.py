"""The status page of a node in a witness region says NOT HEALTHY, "reads from the store fail", on a healthy cluster with 16 consumed streams.

Steps: layout 2, 2, 0 with 70 ms to the witness; one GetRecords on each of 16 tables; read /status.json of a witness node and of a node in ohio.
--control reads two streams.

Cause: internal/status/consumer.go, readConsumers, reads each stream's descriptor in turn, within pageTimeout = 1 s (cmd/lamina/status.go).
"""
import urllib.request

from _regions import *

create_store_nodes("ohio", 2)
create_store_nodes("virginia", 2)
witnesses = create_store_nodes("oregon", 2, "--roles=sequencer,log")
api_nodes = [create_api_node(region) for region in ("ohio", "virginia")]
set_round_trip(witnesses, [node for node in NODES if node not in witnesses], 70)
start_nodes(NODES)
run_successfully("init")
endpoint = api_nodes[0].endpoint
for index in range(2 if IS_CONTROL else 16):
    name = f"table-{index}"
    create_table(endpoint, name, StreamSpecification={"StreamEnabled": True, "StreamViewType": "KEYS_ONLY"})
    arn = call_successfully(endpoint, "DescribeTable", {"TableName": name})["Table"]["LatestStreamArn"]
    shard_id = call_successfully(endpoint, "DescribeStream", {"StreamArn": arn})["StreamDescription"]["Shards"][0]["ShardId"]
    call_successfully(endpoint, "GetRecords", call_successfully(
        endpoint, "GetShardIterator", {"StreamArn": arn, "ShardId": shard_id, "ShardIteratorType": "TRIM_HORIZON"}))
time.sleep(6)
wait_until_healthy()


def read_page(node: Node) -> dict:
    return json.load(urllib.request.urlopen(f"http://{node.admin_address}/status.json", timeout=10))


pages = [read_page(witnesses[0]) for _ in range(5)]
if not read_page(NODES[0])["healthy"]:
    raise RuntimeError("the page in ohio is not healthy")
report_result(any(page["healthy"] for page in pages), f"{pages[-1]['headline']} {pages[-1]['problems'][0]['message']} {pages[-1]['sections'][2]['rows'][0]}")
