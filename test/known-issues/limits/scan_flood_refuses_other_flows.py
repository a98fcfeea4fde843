"""One access key's flood of Scans fills the queue for memory, and other keys' calls are then refused without a wait.

Steps:
1. Store 200 items of 7 kB.
2. 2,000 clients of one key repeat the first page of a Scan. --control uses 200, which also keep the node at its limit.
3. A second key makes one such Scan at a time. A third sends 100 transactions a second of 20 small Puts.

Expected: the second and third keys get their fair shares, which exceed what they ask for, so none of their calls is refused.
Got: 50 to 70% of the second key's calls are refused, and its calls' median is under 20 ms. So are 3 to 9 of 2,000 transactions.

Cause: admitBulk (internal/admission/bulk.go) has one budget for all waiting calls, first come first served, and refuses a call
that does not fit in it, whatever its flow or class. The flood keeps it full, so the fair queue never sees the other flows.
"""
from _load import *

credentials_flag = write_credentials({"flood": 'read = ["documents"]', "report": 'read = ["documents"]', "checkout": 'write = ["orders"]'})
endpoints, nodes = start_cluster(flags=(credentials_flag,))
create_table(endpoints[0], "documents")
create_table(endpoints[0], "orders")
for index in range(200):
    call_successfully(endpoints[0], "PutItem", {"TableName": "documents", "Item": {"pk": {"S": f"document-{index}"}, "text": {"S": "x" * 7000}}})
scan, put = {"TableName": "documents"}, {"Put": {"TableName": "orders", "Item": {"pk": {"S": "@U@"}, "note": {"S": "x" * 200}}}}
results = run_flows(
    define_flow("flood", endpoints, "Scan", scan, 200 if IS_CONTROL else 2000, 24, AccessKeys=["flood"], ErrorDelaySeconds=0.1),
    define_flow("report", endpoints, "Scan", scan, 1, 20, StartSeconds=4, AccessKeys=["report"], ErrorDelaySeconds=0.1),
    define_flow("checkout", endpoints, "TransactWriteItems", {"TransactItems": [put] * 20}, 200, 20, Rate=100, StartSeconds=4,
                AccessKeys=["checkout"]))
if results["flood"]["Counts"].get("OK", 0) < 100:
    raise RuntimeError(f"the flood got under 100 pages: {results['flood']['Counts']}")
report_result(get_failure_ratio(results["report"]) < 0.05 and get_failure_ratio(results["checkout"]) < 0.01,
              "; ".join(f"{name}: {describe_result(result)}" for name, result in results.items()))
