"""The feed gives the writes of one BatchExecuteStatement as several lines, in another order than the call's.

Steps:
1. Send one BatchExecuteStatement with 10 INSERTs. --control sends one BatchWriteItem with 10 puts.
2. Read the feed.

Expected: one line with 10 records.
Got: 10 lines, in varying order. Nothing is lost, so a sentence in the manual may be the right fix.

Cause: each statement of a batch runs as a write of its own, with its own commit (docs/guide/partiql.md, Batches).
"""
from _feed_file import *

[endpoint], _ = start_cluster()
create_stream_table(endpoint, "payments")
keys = [f"payment-{index}" for index in range(10)]
if IS_CONTROL:
    call_successfully(endpoint, "BatchWriteItem", {"RequestItems": {"payments": [{"PutRequest": {"Item": {"pk": {"S": key}}}} for key in keys]}})
else:
    call_successfully(endpoint, "BatchExecuteStatement", {"Statements": [
        {"Statement": "INSERT INTO payments VALUE {'pk': ?}", "Parameters": [{"S": key}]} for key in keys]})
run_feed(endpoint, "payments", "--from=oldest").check_returncode()
if sorted(read_output_keys()) != keys:
    raise RuntimeError(f"the feed has {read_output_keys()}, expected {keys}")
line_count = len(OUTPUT_PATH.read_text().splitlines())
report_result(line_count == 1, f"{line_count} lines for one call: {read_output_keys()}")
