"""Stream consumers with a backlog take an API node's memory ahead of interactive calls, which are then throttled.

Steps:
1. Write 50,000 records to a stream of 16 shards, and wait until they are 10 s old.
2. 1,024 readers of a read-only key call GetRecords for full pages. Each repeats a page, which stands for a long backlog.
   --control sends the same calls with Lamina-Priority: low, which keeps them batch work.
3. Another key sends 20 transactions a second of 20 small Puts. They cost about 90 KiB, so they are interactive and bulk.

Expected: no transaction is throttled. Their flow needs under 1% of the cost that the readers' flow gets.
Got: all 300 get ThrottlingException. In single runs, 512 readers throttled half of them, 256 readers of GetTransactions raised
their median to 0.7 s, and 6,000 that polled an empty feed from an old cursor throttled 59%.

Cause: a page that has waited for its LimitDelay, at most 1 s, gets PriorityHigh (internal/admission/ticket.go, from
internal/table/stream/cost.go), and a recent page has it at once (cost.go). dispatchClasses
(internal/admission/bulk.go) serves classHigh strictly before classModerate, stops at its first waiter that does not fit, and
lets it fill three quarters of the memory where classModerate stops at half. Fair queueing applies only within a class.
"""
from _load import *

credentials_flag = write_credentials({"consumer": 'read = ["payments"]', "checkout": 'write = ["orders"]'})
endpoints, nodes = start_cluster(flags=(credentials_flag,))
endpoint = endpoints[0]
create_table(endpoint, "payments", StreamSpecification={"StreamEnabled": True, "StreamViewType": "NEW_AND_OLD_IMAGES"},
             WarmThroughput={"WriteUnitsPerSecond": 9600, "ReadUnitsPerSecond": 12000})
create_table(endpoint, "orders")
put_request = {"PutRequest": {"Item": {"pk": {"S": "@U@"}, "note": {"S": "x" * 800}}}}
run_flows(define_flow("fill", endpoints, "BatchWriteItem", {"RequestItems": {"payments": [put_request] * 25}}, 32, 10, Rate=200))
time.sleep(11)
stream_arn = call_successfully(endpoint, "DescribeTable", {"TableName": "payments"})["Table"]["LatestStreamArn"]
page_requests = []
for shard in call_successfully(endpoint, "DescribeStream", {"StreamArn": stream_arn})["StreamDescription"]["Shards"]:
    iterator = call_successfully(endpoint, "GetShardIterator", {
        "StreamArn": stream_arn, "ShardId": shard["ShardId"], "ShardIteratorType": "TRIM_HORIZON"})["ShardIterator"]
    page = call_successfully(endpoint, "GetRecords", {"ShardIterator": iterator})
    if len(page["Records"]) > 900:
        page_requests.append({"ShardIterator": page["NextShardIterator"]})
if not page_requests:
    raise RuntimeError("no shard has a full page")
put = {"Put": {"TableName": "orders", "Item": {"pk": {"S": "@U@"}, "note": {"S": "x" * 200}}}}
results = run_flows(
    define_flow("readers", endpoints, "GetRecords", page_requests, 1024, 20, AccessKeys=["consumer"],
                Headers={"Lamina-Priority": "low"} if IS_CONTROL else {}),
    define_flow("checkout", endpoints, "TransactWriteItems", {"TransactItems": [put] * 20}, 100, 15, Rate=20, StartSeconds=4,
                AccessKeys=["checkout"]))
if results["readers"]["Counts"].get("OK", 0) < 100:
    raise RuntimeError(f"the readers got under 100 pages: {results['readers']['Counts']}")
report_result(get_failure_ratio(results["checkout"]) < 0.01,
              f"transactions: {describe_result(results['checkout'])}; GetRecords: {describe_result(results['readers'])}")
