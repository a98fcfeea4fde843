"""After one large read, an API node refuses a table for minutes, while the table stays below its OnDemandThroughput.

Steps:
1. Start two API nodes. Create a table with MaxReadRequestUnits = 100.
2. Node 1 serves 85 units a second. --control sends it nothing.
3. Node 0 serves one consistent BatchGetItem of 40 items of 390 kB, which is about 3,800 units, and then gets 2 units a second.
4. Wait 100 s for node 0 to answer again.

Expected: it answers within a minute, as in the control, where it takes 37 s.
Got: it still refuses every call with "exceeds its configured maximum", and by the code would for about 250 s. Node 1 refuses none.

Cause: the debt stays on the node that served the call, and is bounded by 60 s of the whole limit (internal/admission/limit.go).
It is repaid only at that node's rate, which is what the other nodes leave (limit.go). They do not learn of the debt.
"""
from _load import *

MAX_THROTTLED_SECONDS, TIMEOUT_SECONDS = 70, 100
endpoints, nodes = start_cluster(api_count=2)
create_table(endpoints[0], "documents", OnDemandThroughput={"MaxReadRequestUnits": 100})
keys = [{"pk": {"S": f"document-{index}"}} for index in range(40)]
for key in keys:
    call_successfully(endpoints[0], "PutItem", {"TableName": "documents", "Item": {**key, "text": {"S": "x" * 390_000}}})
small_read = {"TableName": "documents", "Key": {"pk": {"S": "absent"}}, "ConsistentRead": True}
results = {}
flow = define_flow("steady", endpoints[1:], "GetItem", small_read, 0 if IS_CONTROL else 17, TIMEOUT_SECONDS + 5, Rate=85)
load = threading.Thread(target=lambda: results.update(run_flows(flow)))
load.start()
time.sleep(3)
call_successfully(endpoints[0], "BatchGetItem", {"RequestItems": {"documents": {"Keys": keys, "ConsistentRead": True}}})
start_time = time.monotonic()
if get_error_code(call(endpoints[0], "GetItem", small_read)) != "ThrottlingException":
    raise RuntimeError("the BatchGetItem left no debt")
while call(endpoints[0], "GetItem", small_read)[0] != 200 and time.monotonic() - start_time < TIMEOUT_SECONDS:
    time.sleep(0.5)
throttled_seconds = time.monotonic() - start_time
load.join()
report_result(throttled_seconds <= MAX_THROTTLED_SECONDS,
              f"node 0 refused every read for {throttled_seconds:.0f} s of {TIMEOUT_SECONDS}; node 1: {results['steady']['Counts']}")
