"""After a stall of the store of 2 s, a BatchGetItem load that it had served in full fails payments until that load stops.

Steps:
1. Store 100 items of 7,000 bytes, which have no chunks. --control stores larger ones of 9,000 bytes, which have.
2. One key sends 100 BatchGetItems a second for all of them, with up to nine retries and exponential backoff. Another sends 100
   transactions a second of three small Puts to another table. Before step 3, no payment fails.
3. At second 12, stop the store nodes for 2 s.
4. Count the payments from second 35 to second 50.

Expected: both loads recover within seconds, as in the control.
Got: 63 to 81% of those payments fail, and the readers get 2 answers a second, of 650 attempts. It ends when the readers stop.

Cause: that of batch_get_flood_fails_payments.py. A call reads all its items before it is admitted as batch work
(internal/table/read/read.go), and is refused at once if the queue is full (internal/admission/bulk.go). The stall's
backlog fills that queue. Each retry then repeats the whole read, and those reads hold the rate of batch work at its minimum
(internal/admission/batch.go), far below the arrivals.
"""
import base64

from _load import *

ITEM_BYTES = 9000 if IS_CONTROL else 7000
PAUSE_SECOND, FIRST_SECOND, END_SECOND = 12, 35, 50


def pause_store() -> None:
    store_pids = [node["pid"] for node in nodes if "api" not in node["roles"]]
    for pid in store_pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(2)
    for pid in store_pids:
        os.kill(pid, signal.SIGCONT)


def count_attempts(name_prefix: str, first_second: int, end_second: int) -> tuple[int, int]:
    """Returns the counts of the successful attempts and of all attempts, over the flows whose names start with name_prefix."""
    counts = [count for name, result in results.items() if name.startswith(name_prefix)
              for count in result["CountsBySecond"][first_second:end_second]]
    return sum(count.get("OK", 0) for count in counts), sum(sum(count.values()) for count in counts)


credentials_flag = write_credentials({"reports": 'read = ["documents"]', "checkout": 'write = ["payments"]'})
endpoints, nodes = start_cluster(flags=(credentials_flag,))
create_table(endpoints[0], "documents")
create_table(endpoints[0], "payments")
keys = [{"pk": {"S": f"document-{index}"}} for index in range(100)]
for key in keys:
    text = base64.b64encode(os.urandom(ITEM_BYTES * 3 // 4)).decode()
    call_successfully(endpoints[0], "PutItem", {"TableName": "documents", "Item": {**key, "text": {"S": text}}})
put = {"Put": {"TableName": "payments", "Item": {"pk": {"S": "@U@"}, "note": {"S": "x" * 200}}}}
threading.Timer(PAUSE_SECOND, pause_store).start()
results = run_flows(
    # The rate rises in steps, because its sudden start can begin the same overload.
    *(define_flow(f"readers-{second}", endpoints, "BatchGetItem", {"RequestItems": {"documents": {"Keys": keys}}}, 400,
                  END_SECOND - second, StartSeconds=second, Rate=20, AccessKeys=["reports"], MaxRetries=9) for second in range(1, 6)),
    define_flow("payments", endpoints, "TransactWriteItems", {"TransactItems": [put] * 3}, 600, END_SECOND, Rate=100,
                AccessKeys=["checkout"]))
before = {name: count_attempts(name, 6, PAUSE_SECOND - 1) for name in ("payments", "readers")}
after = {name: count_attempts(name, FIRST_SECOND, END_SECOND) for name in before}
if before["payments"][0] < before["payments"][1]:
    raise RuntimeError(f"payments failed before the pause: {before}")
success_count, attempt_count = after["payments"]
report_result(success_count >= 0.99 * attempt_count, f"(successes, attempts) before the pause: {before}; from 21 s after it: {after}")
