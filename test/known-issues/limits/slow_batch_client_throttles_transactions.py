"""A low-priority batch job on a slow link limits an idle API node to one interactive bulk call at a time.

Steps:
1. Store 40 items of 390 kB.
2. 14 clients of a key with priority = "low" read them with BatchGetItem, each at 1.25 MB/s (10 Mbit/s). That is ten
   times the 128 KiB/s below which a node closes a transfer, and a response takes under --transfer-timeout.
   --control lets them read at full speed, which is far more work for the node.
3. Another key sends 800 transactions a second of 20 small Puts. They cost about 90 KiB, so they are interactive and bulk.

Expected: no transaction is throttled.
Got: 23 to 42% get ThrottlingException, at a median of 0.8 to 1.8 s against about 10 ms. For seconds at a time their rate is
one call for each commit latency, about 160 a second.

Cause: bulkQueue.getStartLimit (internal/admission/bulk.go) lets a call of any class fill all of maxBytes whenever
runningCount is 0. An unsent response is not running (settleReservation, bulk.go), so low-priority calls start one after
another until their responses hold up to 256 MiB. Above 128 MiB, an interactive call also starts only while runningCount is 0.
"""
from _load import *

credentials_flag = write_credentials({"batch": 'read = ["documents"]\npriority = "low"', "checkout": 'write = ["orders"]'})
endpoints, nodes = start_cluster(flags=(credentials_flag,))
create_table(endpoints[0], "documents")
create_table(endpoints[0], "orders")
keys = [{"pk": {"S": f"document-{index}"}} for index in range(40)]
for key in keys:
    call_successfully(endpoints[0], "PutItem", {"TableName": "documents", "Item": {**key, "text": {"S": "x" * 390_000}}})
put = {"Put": {"TableName": "orders", "Item": {"pk": {"S": "@U@"}, "note": {"S": "x" * 200}}}}
link = {} if IS_CONTROL else {"DownloadBytesPerSecond": 1.25e6, "SegmentBytes": 1460, "ReceiveBufferBytes": 128 << 10}
results = run_flows(
    define_flow("batch", endpoints, "BatchGetItem", {"RequestItems": {"documents": {"Keys": keys}}}, 14, 24, AccessKeys=["batch"], **link),
    define_flow("checkout", endpoints, "TransactWriteItems", {"TransactItems": [put] * 20}, 1600, 20, Rate=800, StartSeconds=4,
                AccessKeys=["checkout"]))
if results["batch"]["Counts"].get("OK", 0) < 10:
    raise RuntimeError(f"the batch job completed under 10 calls: {results['batch']['Counts']}")
report_result(get_failure_ratio(results["checkout"]) < 0.01,
              f"transactions: {describe_result(results['checkout'])}; batch job: {describe_result(results['batch'])}")
