"""Updates of a hot item exceed the table's MaxWriteRequestUnits by the item's size in kB.

Steps:
1. Start three API nodes. Create a table with MaxWriteRequestUnits = 3,500, and 300 items of 7 kB. An update takes 7 units.
2. Send 3,000 updates a second, which read an attribute, to one item. --control spreads them over all items.
3. Count the successful calls from second 4 to second 12.

Expected: about 3,500 units a second. The control gets about 4,000.
Got: about 15,500. The two nodes that do not own the item forward all their calls.

Cause: the reply of a forwarded call has no usage (internal/table/write/forward.go), and the owner charges nothing. So
chargeUsage (internal/table/write/usage.go) charges the item in the request, which for an update or a delete is only its key.
By the same code such a call charges no index. That was not run.
"""
from _load import *

LIMIT, FIRST_SECOND, END_SECOND = 3500, 4, 12
endpoints, nodes = start_cluster(api_count=3)
create_table(endpoints[0], "accounts", OnDemandThroughput={"MaxWriteRequestUnits": LIMIT})
for index in range(300):
    call_successfully(endpoints[0], "PutItem", {"TableName": "accounts", "Item": {
        "pk": {"S": f"account-{index}"}, "payment": {"S": "none"}, "profile": {"S": "x" * 7000}}})
update = {"TableName": "accounts", "Key": {"pk": {"S": "account-0"}}, "UpdateExpression": "SET previous_payment = payment, payment = :id",
          "ExpressionAttributeValues": {":id": {"S": "@U@"}}}
response = call_successfully(endpoints[0], "UpdateItem", {**update, "ReturnConsumedCapacity": "TOTAL"})
units_per_call = response["ConsumedCapacity"]["CapacityUnits"]
if IS_CONTROL:
    update["Key"] = {"pk": {"S": "account-@R300@"}}
result = run_flows(define_flow("updates", endpoints, "UpdateItem", update, 300, END_SECOND, Rate=3000, ErrorDelaySeconds=0))["updates"]
counts = result["CountsBySecond"][FIRST_SECOND:END_SECOND]
offered_units = units_per_call * sum(sum(count.values()) for count in counts) / len(counts)
used_units = units_per_call * sum(count.get("OK", 0) for count in counts) / len(counts)
if offered_units < 3 * LIMIT:
    raise RuntimeError(f"only {offered_units:.0f} units a second were offered")
report_result(used_units <= 1.5 * LIMIT, f"{used_units:.0f} units a second succeeded, of {offered_units:.0f}; the limit is {LIMIT}")
