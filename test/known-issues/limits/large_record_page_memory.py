"""128 GetRecords calls take an API node above 3 GiB if a record's JSON is far larger than its item.

Steps:
1. Start an API node with the limits that it chooses in a cgroup of 2 GiB.
2. Update an item that has a list of 130,000 numbers 1e125, in a table with NEW_AND_OLD_IMAGES. A record has 35 MB of JSON.
   --control stores the number 1 instead.
3. 128 readers call GetRecords at the start of the shard.

Expected: the node stays within 2 GiB.
Got: it passes 3 GiB within seconds, where the script kills it. In a cgroup the kernel would.

Cause: jsonBudget.allowsMore (internal/api/protocol/records.go) charges JSON only after it has been written, between two
records, and never for the last record. A page of one such record is admitted for about 2 MB, so about 90 run at once, and
each appends 35 MB to a buffer that grows by copying (records.go). Item reads call MeasureJSON and pay before they encode.
"""
from _load import *

LIMIT_MIB, KILL_MIB = 2048, 3072
endpoints, nodes = start_cluster()
endpoint, [api_node] = endpoints[0], get_api_nodes(nodes)
os.kill(api_node["pid"], signal.SIGKILL)
wait_until(lambda: not os.path.exists(f"/proc/{api_node['pid']}"), "the API node's exit")
# GOMEMLIMIT is 75% of 2 GiB plus the untouched ballast of 256 MiB.
process = start_process(*api_node["argv"], "--max-in-flight-requests=4096", env={**os.environ, "GOMAXPROCS": "4", "GOMEMLIMIT": "1792MiB"})
create_table(endpoint, "samples")
key = {"pk": {"S": "series"}}
values = {"L": [{"N": "1" if IS_CONTROL else "1e125"}] * 130_000}
call_successfully(endpoint, "PutItem", {"TableName": "samples", "Item": {**key, "samples": values}})
stream_arn = call_successfully(endpoint, "UpdateTable", {"TableName": "samples", "StreamSpecification": {
    "StreamEnabled": True, "StreamViewType": "NEW_AND_OLD_IMAGES"}})["TableDescription"]["LatestStreamArn"]
for _ in range(8):
    call_successfully(endpoint, "UpdateItem", {"TableName": "samples", "Key": key, "UpdateExpression": "ADD revision :one",
                                               "ExpressionAttributeValues": {":one": {"N": "1"}}})
[shard] = call_successfully(endpoint, "DescribeStream", {"StreamArn": stream_arn})["StreamDescription"]["Shards"]
iterator = call_successfully(endpoint, "GetShardIterator", {
    "StreamArn": stream_arn, "ShardId": shard["ShardId"], "ShardIteratorType": "TRIM_HORIZON"})["ShardIterator"]
if not call_successfully(endpoint, "GetRecords", {"ShardIterator": iterator})["Records"]:
    raise RuntimeError("the first page has no record")
load = threading.Thread(target=run_flows, args=(define_flow("readers", endpoints, "GetRecords", {"ShardIterator": iterator}, 128, 15),))
load.start()
peak_mib = 0
while load.is_alive() and peak_mib < KILL_MIB:
    peak_mib = get_peak_resident_mib(process.pid)
    time.sleep(0.02)
process.kill()
load.join()
report_result(peak_mib <= LIMIT_MIB, f"the API node reached {peak_mib} MiB; the limit is {LIMIT_MIB}")
