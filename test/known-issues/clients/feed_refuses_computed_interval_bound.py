"""GetTransactions refuses interval bounds that have the documented form of a sequence number.

Steps:
1. Write 20 items, and get the oldest and the latest position.
2. Divide the commit versions between them into four intervals. Each ends with a version followed by 9999999999, the
   highest 10 digits. --control uses 4294967295, which the manual does not mention.
3. Read the intervals.

Expected: together they have the 20 items, in order.
Got: ValidationException, 'Until must be a sequence number of 31 digits, not "1000...9999999999"', for a value that has
31 digits. From and --until refuse it too. Bounds from integer arithmetic on two sequence numbers fail in 57% of cases.

Cause: internal/table/stream/position.go parses the last 10 digits as a 32-bit number.
"""
from _feed_file import *

ITEM_COUNT, INTERVAL_COUNT = 20, 4
LAST_DIGITS = "4294967295" if IS_CONTROL else "9999999999"

[endpoint], _ = start_cluster()
create_stream_table(endpoint, "payments")
expected_keys = [f"payment-{index}" for index in range(ITEM_COUNT)]
for key in expected_keys:
    put_item(endpoint, "payments", key)
positions = call_successfully(endpoint, "GetTransactions", {"TableNames": ["payments"], "From": "oldest", "Limit": 0})
start = positions["Cursor"].split("-")[0]
first_version, last_version = int(start[1:21]), int(positions["LatestSequenceNumber"][1:21])

keys = []
for index in range(1, INTERVAL_COUNT + 1):
    end = f"1{first_version + (last_version - first_version) * index // INTERVAL_COUNT:020}{LAST_DIGITS}"
    status, page = call(endpoint, "GetTransactions", {"TableNames": ["payments"], "From": start, "Until": end})
    if status >= 500:
        raise RuntimeError(f"GetTransactions returned {status}: {page}")
    if status != 200:
        report_result(False, f"the interval ({start}, {end}] got {page}")
    keys += [record["dynamodb"]["Keys"]["pk"]["S"] for transaction in page["Transactions"] for record in transaction["Records"]]
    start = end
report_result(keys == expected_keys, f"{len(keys)} of {ITEM_COUNT} items")
