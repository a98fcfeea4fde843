"""Under a rate limit of its access key, a feed's own polls take every permitted call, and it stalls for tens of seconds.

Steps:
1. The feed's key has max_calls_per_second = 5. --control gives it 100.
2. Start `lamina feed --output`. Another key writes two small items a second for 60 s.
3. Record when each item reaches the file.

Expected: a lag of a second or two. Two pages a second would carry this load.
Got: the lag reaches 12 to 32 s, in repeated stalls. A limit of 20 also gave 15 s, and one of 30 gave none (once each).

Cause: internal/follower/scheduler.go polls the latest position every 50 ms, even while a page is outstanding, and each
poll retries after 10 ms. A page's retry delay doubles to 1 s (internal/follower/endpoints.go), so it nearly
always finds the token bucket empty.
"""
from _feed_file import *

CALL_LIMIT = 100 if IS_CONTROL else 5
ITEM_COUNT, WRITE_INTERVAL_SECONDS, MAX_LAG_SECONDS = 120, 0.5, 5
FEED_SECRET = "feed-secret-0123456789"

credentials_path = WORK_DIRECTORY / "credentials.toml"
credentials_path.write_text(f"""
[[key]]
access_key_id = "{ACCESS_KEY}"
secret_access_key = "{SECRET_KEY}"
write = ["*"]
admin = ["*"]

[[key]]
access_key_id = "feed"
secret_access_key = "{FEED_SECRET}"
read = ["payments"]
max_calls_per_second = {CALL_LIMIT}
""")
credentials_path.chmod(0o600)
[endpoint], _ = start_cluster(flags=(f"--api-arg=--credentials-file={credentials_path}",))
create_stream_table(endpoint, "payments")
feed = start_process(BINARY, "feed", f"--endpoint=http://{endpoint}", "--tables=payments", "--from=oldest", f"--output={OUTPUT_PATH}",
                     "--access-key=feed", f"--secret-key={FEED_SECRET}")
wait_until(Path(f"{OUTPUT_PATH}.cursor").exists, "the feed's start")

write_times, max_lag = [], 0.0
for index in range(ITEM_COUNT):
    put_item(endpoint, "payments", f"payment-{index}")
    write_times.append(time.monotonic())
    time.sleep(WRITE_INTERVAL_SECONDS)
    delivered_count = OUTPUT_PATH.read_bytes().count(b"\n")
    if delivered_count < len(write_times):
        max_lag = max(max_lag, time.monotonic() - write_times[delivered_count])
if feed.poll() is not None:
    raise RuntimeError(f"the feed exited with status {feed.returncode}")
report_result(max_lag < MAX_LAG_SECONDS, f"limit {CALL_LIMIT}: {delivered_count} of {ITEM_COUNT} items delivered, highest lag {max_lag:.1f} s")
