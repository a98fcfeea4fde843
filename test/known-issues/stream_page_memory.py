"""Stream consumers with a backlog of items that have many small attributes take an API node past its 2 GiB.

Steps, with default settings: update a counter 3,500 times in an item of about 1 kB with 200 boolean flags, on a table with
NEW_AND_OLD_IMAGES. 512 clients, as for a stream of 512 shards, each request a full page five times a second for up to 20 s.
For a short setup they all read the second page of one shard. --control stores one string of the same size in place of the flags.

Expected: a peak resident size below 2 GiB.
Got: over 2 GiB. The load stops at 2.5 GiB.

Cause: spendOnRows (internal/table/stream/cost.go) charges 6 bytes for each stored byte. The old image is stored as a difference,
and each attribute of both images takes an arena entry and JSON text, so a page's response alone exceeds its charge.
Fix: charge for each decoded attribute and for the JSON size, before the page is decoded.

There may be a second cause: with an iterator straight from GetShardIterator, the string item also passed 2 GiB, in 3 of 9 runs.
"""
import re
from concurrent.futures import ThreadPoolExecutor

from harness import *

CLIENT_COUNT, KEY = 512, {"pk": {"S": "account"}}
HEADERS = {"X-Amz-Target": "DynamoDBStreams_20120810.GetRecords",  # A node with no credentials file verifies no signature.
           "Authorization": f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/20270109/us-east-1/dynamodb/aws4_request, SignedHeaders=host, Signature=00"}


def get_peak_mebibytes() -> int:
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{api_pid}/status").read_text())[1]) >> 10


def read_pages(_: int) -> None:
    connection = http.client.HTTPConnection(endpoint, timeout=30)
    while time.monotonic() < deadline and get_peak_mebibytes() < 2560:
        try:
            connection.request("POST", "/", json.dumps({**iterator, "Limit": 1000}), HEADERS)
            response = connection.getresponse()
            while response.read(1 << 18):
                pass
        except (OSError, http.client.HTTPException):
            connection.close()
        time.sleep(0.2)


(endpoint,), nodes = start_cluster()
(api_pid,) = [node["pid"] for node in nodes if node["name"].startswith("api")]
create_table(endpoint, "accounts", StreamSpecification={"StreamEnabled": True, "StreamViewType": "NEW_AND_OLD_IMAGES"})
attributes = {"flags": {"S": "x" * 900}} if IS_CONTROL else {f"f{index}": {"BOOL": True} for index in range(200)}
call_successfully(endpoint, "PutItem", {"TableName": "accounts", "Item": KEY | attributes})
update = {"TableName": "accounts", "Key": KEY, "UpdateExpression": "ADD revision :one", "ExpressionAttributeValues": {":one": {"N": "1"}}}
list(ThreadPoolExecutor(4).map(lambda _: call_successfully(endpoint, "UpdateItem", update), range(3500)))
stream = {"StreamArn": call_successfully(endpoint, "DescribeTable", {"TableName": "accounts"})["Table"]["LatestStreamArn"]}
shard_id = call_successfully(endpoint, "DescribeStream", stream)["StreamDescription"]["Shards"][0]["ShardId"]
iterator = call_successfully(endpoint, "GetShardIterator", {**stream, "ShardId": shard_id, "ShardIteratorType": "TRIM_HORIZON"})
iterator = {"ShardIterator": call_successfully(endpoint, "GetRecords", {**iterator, "Limit": 1000})["NextShardIterator"]}
initial_mebibytes, deadline = get_peak_mebibytes(), time.monotonic() + 20
list(ThreadPoolExecutor(CLIENT_COUNT).map(read_pages, range(CLIENT_COUNT)))
report_result(get_peak_mebibytes() < 2048, f"the API node's peak resident size rose from {initial_mebibytes} to {get_peak_mebibytes()} MiB")
