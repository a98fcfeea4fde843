"""A webhook feed ignores a Retry-After that is an HTTP date, and shortens one above 60 s.

Steps: the receiver answers 429 with a Retry-After of the HTTP date in 10 s, then with "75", and then answers 200.
--control answers "10" both times.

Expected: the retries arrive after 10 s and 75 s.
Got: they arrive after 0.3 s and 60 s.

Cause: internal/follower/webhook/request.go parses only seconds, though RFC 9110 also allows a date, limits
them to maxRetryAfter, which the manual does not mention.
"""
import email.utils

from _feed import *
from _webhook import *

expected_delays, arrival_times = [10, 10 if IS_CONTROL else 75], []


def handle_request(_key: str, _body: bytes) -> tuple[int, dict]:
    arrival_times.append(time.monotonic())
    if len(arrival_times) > len(expected_delays):
        return 200, {}
    delay = expected_delays[len(arrival_times) - 1]
    is_date = len(arrival_times) == 1 and not IS_CONTROL
    return 429, {"Retry-After": email.utils.formatdate(time.time() + delay + 1, usegmt=True) if is_date else str(delay)}


[endpoint], _ = start_cluster()
create_stream_table(endpoint, "payments")
put_item(endpoint, "payments", "payment-1")
start_feed([endpoint], "payments", "--from", "oldest", "--to", start_receiver(handle_request), "--webhook-name", "notifications")
wait_until(lambda: len(arrival_times) >= 3, "three attempts", timeout=120)
delays = [round(later - earlier, 1) for earlier, later in zip(arrival_times, arrival_times[1:3])]
report_result(all(delay >= expected for delay, expected in zip(delays, expected_delays)), f"{delays=}; {expected_delays=}")
