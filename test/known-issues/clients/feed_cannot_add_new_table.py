"""A table that was created after a feed's saved cursor cannot be added to that feed: it is reported as trimmed.

Steps:
1. `lamina feed --tables accounts --output FILE` reads to the present, and exits.
2. As a deployment would, create the table refunds with a stream while the feed is stopped (or lags).
   --control creates it before step 1.
3. Write to both tables, and start the feed with both. It names a sequence number, as documented.
4. Follow the documented procedure.

Expected: FILE has each change of both tables once. refunds has had its stream since its creation, so nothing is missing,
and `--from oldest` does accept such a table at earlier positions.
Got: TrimmedDataAccessException, "No stream of table refunds reaches back to From", with no number to continue from.
The manual's remedy for that error, `oldest`, repeats the whole retention, and --output refuses it. Running the old feed
to the present first succeeds, but omits the first changes of refunds.

Cause: internal/table/stream/feed_start.go (isCoveredBy) ignores Descriptor.IsFromTableCreation, which
findOldestPosition in the same file uses.
"""
from _feed_file import *

[endpoint], _ = start_cluster()
create_stream_table(endpoint, "accounts")
if IS_CONTROL:
    create_stream_table(endpoint, "refunds")
put_item(endpoint, "accounts", "account-1")
run_feed(endpoint, "accounts", "--from=oldest").check_returncode()

put_item(endpoint, "accounts", "account-2")
if not IS_CONTROL:
    create_stream_table(endpoint, "refunds")
put_item(endpoint, "refunds", "refund-1")
put_item(endpoint, "accounts", "account-3")

result = run_feed_with_recovery(endpoint, "accounts,refunds", run_feed(endpoint, "accounts,refunds"))
keys = read_output_keys()
report_result(result.returncode == 0 and keys == ["account-1", "account-2", "refund-1", "account-3"],
              f"exit code {result.returncode}, {keys=}, {result.stderr.strip()}")
