"""After one of its tables is deleted and created again, the documented recovery of a feed fails for as long as it is tried.

Steps:
1. `lamina feed --tables accounts,sessions --output FILE` reads to the present.
2. Delete sessions. Write to accounts. Create sessions again with a stream, and write to both tables.
   --control does not create it again, and continues with accounts alone.
3. The feed stops with ResourceNotFoundException and a sequence number, as documented.
4. Follow the documented recovery, up to three times.

Expected: the feed continues, and FILE has every change of accounts, whose stream was never interrupted.
Got: each run ends with the same error and the same number. The only other start that the manual names, `--from oldest`,
succeeds, but omits the changes of accounts between the deletion and the new stream, with no message.

Cause: internal/table/stream/feed_start.go (isCoveredBy) selects the ended stream for the number that
feed.go reports, and no error names the start of the next stream.
"""
from _feed_file import *

[endpoint], _ = start_cluster()
for table in ("accounts", "sessions"):
    create_stream_table(endpoint, table)
put_item(endpoint, "accounts", "before-deletion")
run_feed(endpoint, "accounts,sessions", "--from=oldest").check_returncode()

call_successfully(endpoint, "DeleteTable", {"TableName": "sessions"})
put_item(endpoint, "accounts", "after-deletion")
if not IS_CONTROL:
    create_stream_table(endpoint, "sessions")
    put_item(endpoint, "sessions", "new-session")
put_item(endpoint, "accounts", "after-creation")

stopped = run_feed(endpoint, "accounts,sessions")
if "ResourceNotFoundException" not in stopped.stderr:
    raise RuntimeError(f"the feed did not stop at the deletion: exit code {stopped.returncode}, {stopped.stderr}")
result = run_feed_with_recovery(endpoint, "accounts" if IS_CONTROL else "accounts,sessions", stopped)
missing_keys = sorted({"before-deletion", "after-deletion", "after-creation"} - set(read_output_keys()))
report_result(result.returncode == 0 and not missing_keys, f"exit code {result.returncode}, {missing_keys=}, {result.stderr.strip()}")
