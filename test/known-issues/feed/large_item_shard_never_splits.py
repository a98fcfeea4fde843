"""With items of 300 kB, a shard that gets 1.2 pages a second never splits, so a consumer of one page a second falls behind.

Steps:
1. Store 100 items of 300 kB, and enable a stream with both images. A page then has 2 records.
   --control uses items of 30 kB, of which a page has 16.
2. Update the items in turn at 1.2 pages a second for 130 s. A consumer reads one page a second from the first shard.

Expected: the shard splits after 30 to 60 s.
Got: the stream keeps its one shard, and the consumer's lag grows by 10 s a minute, towards the retention.

Cause: internal/table/stream/load.go sets the threshold four standard deviations above 0.8 pages a second, and a record's
weight widens them. For a record of half a page that is 1.3 pages a second over 30 s, and for a third of a page 1.2.
internal/table/maintenance/shards.go has no window longer than 30 s, so a steady load below that never splits.
"""
from harness import *

ITEM_BYTES, RECORDS_PER_PAGE = (30_000, 16) if IS_CONTROL else (300_000, 2)
RECORDS_PER_SECOND, DURATION_SECONDS = 1.2 * RECORDS_PER_PAGE, 130
[endpoint], _ = start_cluster()
create_table(endpoint, "documents")
for index in range(100):
    call_successfully(endpoint, "PutItem", {"TableName": "documents", "Item": {"pk": {"S": str(index)}, "content": {"S": "x" * ITEM_BYTES}}})
stream_arn = call_successfully(endpoint, "UpdateTable", {"TableName": "documents", "StreamSpecification": {
    "StreamEnabled": True, "StreamViewType": "NEW_AND_OLD_IMAGES"}})["TableDescription"]["LatestStreamArn"]


def list_shards() -> list[dict]:
    return call_successfully(endpoint, "DescribeStream", {"StreamArn": stream_arn})["StreamDescription"]["Shards"]


iterator = call_successfully(endpoint, "GetShardIterator", {
    "StreamArn": stream_arn, "ShardId": list_shards()[0]["ShardId"], "ShardIteratorType": "TRIM_HORIZON"})["ShardIterator"]
start_time, update_count, page_sizes = time.monotonic(), 0, []
while (elapsed := time.monotonic() - start_time) < DURATION_SECONDS and iterator:
    if update_count < elapsed * RECORDS_PER_SECOND:
        call_successfully(endpoint, "UpdateItem", {
            "TableName": "documents", "Key": {"pk": {"S": str(update_count % 100)}}, "UpdateExpression": "SET revision = :revision",
            "ExpressionAttributeValues": {":revision": {"N": str(update_count)}}})
        update_count += 1
    elif len(page_sizes) + 1 < elapsed:
        page = call_successfully(endpoint, "GetRecords", {"ShardIterator": iterator})
        page_sizes.append(len(page["Records"]))
        iterator = page.get("NextShardIterator")
    else:
        time.sleep(0.005)
if max(page_sizes) != RECORDS_PER_PAGE or update_count < 0.98 * elapsed * RECORDS_PER_SECOND:
    raise RuntimeError(f"the load was not 1.2 pages a second: {update_count=}; {elapsed=}; {max(page_sizes)=}")
report_result(len(list_shards()) > 1, f"{len(list_shards())} shards after {elapsed:.0f} s; the consumer is "
                                      f"{(update_count - sum(page_sizes)) / RECORDS_PER_SECOND:.0f} s behind")
