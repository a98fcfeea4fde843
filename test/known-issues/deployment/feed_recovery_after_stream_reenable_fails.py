"""The documented recovery of a feed fails after a table's stream was disabled and enabled again.

Steps:
1. Follow accounts and payments. Disable the stream of accounts, and enable it again, as a change of its view type requires.
   Write a payment before, between and after. --control does not enable it again, and continues with payments alone.
2. The feed stops with ResourceNotFoundException. Pass the saved cursor and the message's sequence number, up to three times.

Expected: the feed continues with both tables, and has all three payments.
Got: the same error with the same number each time. No message names the start of the new stream. `--from oldest` begins there,
and so skips the second payment, although its own stream was never disabled.

Cause: isCoveredBy (internal/table/stream/feed_start.go) selects the old stream for that number, and checkPosition
(internal/table/stream/feed.go) then reports its end again.
"""
import re

from _feed import *

start_dev_node()
for table in ("accounts", "payments"):
    create_stream_table(table)
output_path = WORK_DIRECTORY / "changes.jsonl"
feed = start_feed("accounts,payments", "--from=oldest", f"--output={output_path}")
put_item("payments", "payment-1")
wait_until(lambda: read_output_keys(output_path), "the first line")
call_successfully(ENDPOINT, "UpdateTable", {"TableName": "accounts", "StreamSpecification": {"StreamEnabled": False}})
put_item("payments", "payment-2")
if not IS_CONTROL:
    call_successfully(ENDPOINT, "UpdateTable", {
        "TableName": "accounts", "StreamSpecification": {"StreamEnabled": True, "StreamViewType": "NEW_IMAGE"}})
put_item("payments", "payment-3")
feed.wait(30)
first_message = feed.log_path.read_text().splitlines()[-1]
if "ResourceNotFoundException" not in first_message:
    raise RuntimeError(f"the feed did not stop at the end of the stream: {first_message}")

# Each attempt takes the last sequence number of the previous message, as the manual says.
message, tables = first_message, "payments" if IS_CONTROL else "accounts,payments"
for _ in range(3):
    sequence_number = re.findall(r"\b1\d{30}\b", message)[-1]
    saved_cursor = Path(f"{output_path}.cursor").read_text().strip()
    feed = start_feed(tables, f"--from={sequence_number}", f"--replace-cursor={saved_cursor}", f"--output={output_path}", "--until=now")
    if feed.wait(30) == 0:
        break
    message = feed.log_path.read_text().splitlines()[-1]
keys = read_output_keys(output_path)
report_result(feed.returncode == 0 and keys == ["payment-1", "payment-2", "payment-3"],
              f"exit code {feed.returncode}, keys {keys}, last message {message!r}")
