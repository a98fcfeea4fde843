"""A new index becomes ACTIVE without the items whose key has another type, and nothing counts or names them.

Steps:
1. Write 100 payments. In 30 the amount is a string, as a CSV import stores it. With --control all are numbers.
2. Add a global index on the amount as a number, and scan it once it is ACTIVE.
3. Search DescribeTable, `lamina verify`, `lamina status`, and the API node's log and metrics for a report.

Expected: 100 entries, or a report of the omitted items.
Got: 70 entries, and no report. `lamina verify` prints "100 items, 70 index entries, 0 chunks, 0 problems" and "OK", as for a sparse index.

Cause: internal/table/index/key.go treats an invalid key as a missing one, and maintenance/backfill.go counts neither.

Safe default: failing the backfill would differ from DynamoDB. Count these items in a metric and a log entry, and list them as a
warning of `lamina verify`, which reads them anyway.
"""
import re

from _cluster import *

(endpoint,), nodes = start_cluster()
create_table(endpoint, "payments")
for index in range(100):
    amount_type = "S" if index < 30 and not IS_CONTROL else "N"
    call_successfully(endpoint, "PutItem", {"TableName": "payments", "Item": {"pk": {"S": f"order-{index}"}, "amount": {amount_type: "25"}}})
call_successfully(endpoint, "UpdateTable", {
    "TableName": "payments", "AttributeDefinitions": [{"AttributeName": "amount", "AttributeType": "N"}],
    "GlobalSecondaryIndexUpdates": [{"Create": {"IndexName": "by-amount", "KeySchema": [{"AttributeName": "amount", "KeyType": "HASH"}],
                                                "Projection": {"ProjectionType": "ALL"}}}]})
description = wait_until(lambda: (index := call_successfully(endpoint, "DescribeTable", {"TableName": "payments"})["Table"]
                                  ["GlobalSecondaryIndexes"][0])["IndexStatus"] == "ACTIVE" and index, "the backfill")
entry_count = len(scan_items(endpoint, "payments", IndexName="by-amount"))
directory_flag = f"--data-dir={WORK_DIRECTORY / 'cluster'}"
verify, status = run_command("verify", "payments", directory_flag), run_command("status", directory_flag)
reports = [json.dumps(description), verify.stdout + verify.stderr, status.stdout,
           *(path.read_text() for path in (WORK_DIRECTORY / "cluster").rglob("*api*.log")),
           *(line for line in read_metrics(nodes[0]["admin_address"]) if "backfill" in line or "index" in line)]
is_reported = any(re.search("invalid|wrong|skip|omit|violat", report, re.IGNORECASE) for report in reports)
report_result(entry_count == 100 or is_reported, f"the index has {entry_count} of 100 payments; {is_reported=}; verify prints {verify.stdout!r}")
