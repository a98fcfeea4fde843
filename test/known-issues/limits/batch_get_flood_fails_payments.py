"""400 clients that call BatchGetItem on items of 7 kB make small payments fail, and nearly all of their own reads are wasted.

Steps:
1. Store 100 items of 7,000 bytes, which have no chunks. --control stores larger ones of 9,000 bytes, which have.
2. 400 clients of a read-only key get all of them in one call, repeatedly. After an error they wait 100 ms on average,
   as the x-amz-retry-after header asks.
3. Another key sends 100 transactions a second of three small Puts to another table.

Expected: no payment fails, and the clients get about as many answers as in the control.
Got: 10 to 29% of the payments fail, at a median of 0.8 s against 10 ms. The clients get 171 to 358 answers against 3,400 to 4,400.
In single runs, 64 clients got a quarter of the answers of 16, and payments also failed beside items of 4 kB, TransactGetItems,
and TransactWriteItems with 99 ConditionChecks (internal/table/write/attempt.go).
Other programs kept the machine's cores busy in all runs, the controls included. See also short_stall_starts_lasting_overload.py.

Cause: readHeads (internal/table/read/read.go) prepays 1 KiB for each key, so the call is interactive while it reads all
700 kB, in the messages that payments share. Only then does Spend (read.go) make it batch work. It waits with its rows,
so 45 such calls fill the quarter of the memory for waiting calls, and admitBulk (internal/admission/bulk.go) refuses each
further one at once, after its read. Those reads keep the store's queue long, which holds the rate of batch work at its
minimum (internal/admission/batch.go), so the waiting calls do not drain. The rate thus limits the answers but not the reads.
"""
import base64

from _load import *

ITEM_BYTES = 9000 if IS_CONTROL else 7000
credentials_flag = write_credentials({"reports": 'read = ["documents"]', "checkout": 'write = ["payments"]'})
endpoints, nodes = start_cluster(flags=(credentials_flag,))
create_table(endpoints[0], "documents")
create_table(endpoints[0], "payments")
keys = [{"pk": {"S": f"document-{index}"}} for index in range(100)]
for key in keys:
    text = base64.b64encode(os.urandom(ITEM_BYTES * 3 // 4)).decode()
    call_successfully(endpoints[0], "PutItem", {"TableName": "documents", "Item": {**key, "text": {"S": text}}})
put = {"Put": {"TableName": "payments", "Item": {"pk": {"S": "@U@"}, "note": {"S": "x" * 200}}}}
results = run_flows(
    define_flow("readers", endpoints, "BatchGetItem", {"RequestItems": {"documents": {"Keys": keys}}}, 400, 25,
                AccessKeys=["reports"], ErrorDelaySeconds=0.1),
    define_flow("payments", endpoints, "TransactWriteItems", {"TransactItems": [put] * 3}, 600, 20, Rate=100, StartSeconds=5,
                AccessKeys=["checkout"]))
if sum(results["readers"]["Counts"].values()) < 800:
    raise RuntimeError(f"the readers sent under 800 calls: {results['readers']['Counts']}")
report_result(get_failure_ratio(results["payments"]) < 0.01,
              f"payments: {describe_result(results['payments'])}; BatchGetItem: {describe_result(results['readers'])}")
