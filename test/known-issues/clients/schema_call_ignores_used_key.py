"""DeleteTable under an Idempotency-Key that a PutItem has used is executed instead of refused, and lookup does not find a schema call.

Steps: send PutItem with the key K, then DeleteTable with K. Also send CreateTable with the key L, and look L up.
The control sends DeleteItem and PutItem instead of the two schema calls.

Cause: internal/table/control/call.go gives the tokens of schema calls a namespace of their own, which the manual does not
mention and LookupToken does not read.
"""
from harness import IS_CONTROL, call, call_successfully, create_table, get_error_code, report_result, start_cluster

(endpoint,), _ = start_cluster(store_count=1)
create_table(endpoint, "payments")
key = {"pk": {"S": "order-1"}}
put = ("PutItem", {"TableName": "payments", "Item": key})
create = ("CreateTable", {"TableName": "refunds", "BillingMode": "PAY_PER_REQUEST", "KeySchema": [{"AttributeName": "pk", "KeyType": "HASH"}],
                          "AttributeDefinitions": [{"AttributeName": "pk", "AttributeType": "S"}]})
call_successfully(endpoint, *(put if IS_CONTROL else create), headers={"Idempotency-Key": "L"})
lookup_status = call_successfully(endpoint, "LookupToken", {"Token": "L"})["status"]
call_successfully(endpoint, *put, headers={"Idempotency-Key": "K"})
deletion = ("DeleteItem", {"TableName": "payments", "Key": key}) if IS_CONTROL else ("DeleteTable", {"TableName": "payments"})
response = call(endpoint, *deletion, {"Idempotency-Key": "K"})
report_result(get_error_code(response) == "IdempotentParameterMismatchException" and lookup_status == "COMMITTED",
              f"{deletion[0]} under a used key got {response[0]} {get_error_code(response)}; the lookup of a committed call gave {lookup_status}")
