"""A webhook feed that has been taken over keeps posting up to 64 requests beside its successor.

Steps:
1. Store a backlog of 40 MB. The receiver takes 0.3 s for each request.
2. Start a feed. After its eighth request, start a second instance, as a rolling deployment does.
   --control stops the first with SIGTERM before that.

Expected: apart from a request that is in flight at the takeover, the receiver has one POST at a time.
Got: both instances post the rest of the planned requests, so dozens of requests overlap with another one, and each arrives
twice. The keys and bodies are equal, but a receiver that relies on serial requests handles transactions concurrently, and
older ones after newer ones.

Cause: internal/follower/webhook/sink.go saves, and so checks the owner, only when all planned requests (up to 64,
sink.go) have been sent, or after a failed one. Nothing else stops the first instance, and the second does not wait for it.
"""
import threading

from _feed import *
from _webhook import *

lock, received_keys, running_count, overlap_count = threading.Lock(), [], 0, 0


def handle_request(key: str, _body: bytes) -> tuple[int, dict]:
    global running_count, overlap_count
    with lock:
        received_keys.append(key)
        overlap_count += running_count > 0
        running_count += 1
    time.sleep(0.3)
    with lock:
        running_count -= 1
    return 200, {}


[endpoint], _ = start_cluster()
create_stream_table(endpoint, "payments")
for index in range(400):
    put_item(endpoint, "payments", f"payment-{index}", receipt="x" * 100_000)
flags = ["--from", "oldest", "--until", "now", "--to", start_receiver(handle_request), "--webhook-name", "notifications"]
first_feed = start_feed([endpoint], "payments", *flags)
wait_until(lambda: len(received_keys) >= 8, "eight requests")
if IS_CONTROL:
    first_feed.terminate()
    first_feed.wait()
second_feed = start_feed([endpoint], "payments", *flags)
if second_feed.wait(120) != 0:
    raise RuntimeError(f"the second instance failed: {second_feed.log_path.read_text()}")
first_feed.wait(60)
report_result(overlap_count <= 2, f"{overlap_count} of {len(received_keys)} requests began while another was running; "
                                  f"{len(received_keys) - len(set(received_keys))} were repeats")
