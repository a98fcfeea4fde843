"""A webhook feed that takes over with another --signing-region repeats an Idempotency-Key with a different body.

Steps:
1. The receiver stores the body of each key, and answers 422 to a known key with another body, as idempotent APIs do.
2. Start a feed with --signing-region us-east-1. Kill it while the receiver holds its first request.
3. Start a standby with --signing-region eu-west-1, as in another region. --control uses us-east-1 again.
4. Write a second item.

Expected: the repeated request has the same body, or another key, and the second item arrives.
Got: the same key with another eventSourceARN and awsRegion. The receiver refuses it, and the standby exits.

Cause: internal/api/protocol/transactions.go puts the signature's region in each record, but the key
(internal/follower/webhook/sink.go) and the saved progress hold only cursors.
"""
import http.server
import threading

from _feed_file import *

RECEIVER_PORT = BASE_PORT + 70
bodies_by_key: dict[str, bytes] = {}
mismatched_keys: list[str] = []
is_first_feed_killed = threading.Event()


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        key, body = self.headers["Idempotency-Key"], self.rfile.read(int(self.headers["Content-Length"]))
        is_mismatch = bodies_by_key.setdefault(key, body) != body
        if is_mismatch:
            mismatched_keys.append(key)
        is_first_feed_killed.wait()
        with contextlib.suppress(OSError):
            self.send_response(422 if is_mismatch else 204)
            self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def start_feed(region: str) -> subprocess.Popen:
    return start_process(BINARY, "feed", f"--endpoint=http://{endpoint}", "--tables=payments", "--from=oldest",
                         f"--to=http://127.0.0.1:{RECEIVER_PORT}/changes", "--webhook-name=notifications", f"--signing-region={region}")


def has_second_item() -> bool:
    return any(b"payment-2" in body for body in list(bodies_by_key.values()))


threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", RECEIVER_PORT), Receiver).serve_forever, daemon=True).start()
[endpoint], _ = start_cluster()
create_stream_table(endpoint, "payments")
put_item(endpoint, "payments", "payment-1")
first_feed = start_feed("us-east-1")
wait_until(lambda: bodies_by_key, "the first request")
first_feed.kill()
first_feed.wait()
is_first_feed_killed.set()

standby = start_feed("us-east-1" if IS_CONTROL else "eu-west-1")
put_item(endpoint, "payments", "payment-2")
wait_until(lambda: has_second_item() or standby.poll() is not None, "the standby's requests")
report_result(not mismatched_keys and has_second_item(), f"{len(mismatched_keys)} keys with two bodies; the standby's exit code is {standby.poll()}")
