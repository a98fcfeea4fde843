"""With --cursor-file and a slow reader of the pipe, a kill repeats a whole batch, not the last second.

Steps:
1. Store a backlog of 40 MB.
2. Read `lamina feed --cursor-file FILE` at 1 MB a second for 25 s, and kill the feed. --control sends SIGTERM instead.
3. Start it again, and count the lines that the reader had already handled.

Expected: the repeated lines are those of about a second.
Got: they are those of all 25 s. A batch has up to 64 MiB, so a reader of 100 payments a second repeats minutes, and makes no
progress if it is killed more often.

Cause: internal/follower/lines.go saves the cursor only after WriteBatch has written all lines of the batch.
"""
from _feed import *

LINES_PER_SECOND = 10
[endpoint], _ = start_cluster()
create_stream_table(endpoint, "payments")
for index in range(400):
    put_item(endpoint, "payments", f"payment-{index}", receipt="x" * 100_000)
flags = ["--from", "oldest", "--until", "now", "--cursor-file", WORK_DIRECTORY / "cursor"]
feed, handled_lines = start_feed([endpoint], "payments", *flags, stdout=subprocess.PIPE), set()
for _ in range(25 * LINES_PER_SECOND):
    handled_lines.add(feed.stdout.readline())
    time.sleep(1 / LINES_PER_SECOND)
if feed.poll() is not None:
    raise RuntimeError(f"the feed has exited: {feed.log_path.read_text()}")
feed.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
feed.wait()
repeated_count = sum(line in handled_lines for line in start_feed([endpoint], "payments", *flags, stdout=subprocess.PIPE).stdout)
report_result(repeated_count <= 3 * LINES_PER_SECOND, f"the lines of {repeated_count / LINES_PER_SECOND} s arrived again")
