"""A batch job's conflicts on one table delay the payments of another table by seconds.

Steps:
  1. Start 2 API nodes. Four clients send transfers among three small hot accounts in the table `accounts`. Each also sets
     a nested attribute, so it needs a group instead of a commit-time add.
  2. Four batch workers each repeat a transaction that appends to 40 ledgers of 280 kB in the table `ledgers`. They use
     the same ledgers. With --control, each has its own.
  3. Compare the transfers' latency before and during the batch job.

Expected: the transfers share no item or table with the job, so they do not wait for it. The script allows a p99 of ten
  times the quiet one, plus 200 ms.
Got: their p99 goes from 12-18 ms to 1,800-2,100 ms, and their rate falls by over 97%. In the control, p99 stays below 30 ms.

Cause: internal/table/hotkey/tracker.go sends every call with two comparably contended items to SharedQueueID. That is
  one queue for all tables of the cluster, and one goroutine evaluates it (internal/table/write/group.go), with no
  admission control (queue.go).
"""
from harness import *

import collections
import random
from concurrent.futures import ThreadPoolExecutor

WORKER_COUNT, LEDGERS_PER_CALL = 4, 40

endpoints, _ = start_cluster(api_count=2)
for table in ("accounts", "ledgers"):
    create_table(endpoints[0], table)
for account in range(3):
    call_successfully(endpoints[0], "PutItem", {"TableName": "accounts", "Item": {"pk": {"S": str(account)}, "balance": {"N": "0"}, "latest": {"M": {}}}})
entries = {"L": [{"N": str(index % 9000)} for index in range(70_000)]}
for ledger in range(LEDGERS_PER_CALL * (WORKER_COUNT if IS_CONTROL else 1)):
    call_successfully(endpoints[0], "PutItem", {"TableName": "ledgers", "Item": {"pk": {"S": str(ledger)}, "entries": entries}})


def send_transaction(client: int, table: str, expression: str, values_by_key: dict[int, dict]) -> tuple[float, str]:
    """Returns the latency in milliseconds and the outcome."""
    start_time = time.monotonic()
    response = call(endpoints[client % 2], "TransactWriteItems", {"TransactItems": [
        {"Update": {"TableName": table, "Key": {"pk": {"S": str(key)}}, "UpdateExpression": expression, "ExpressionAttributeValues": {":value": value}}}
        for key, value in values_by_key.items()]})
    return 1000 * (time.monotonic() - start_time), get_error_code(response) or "OK"


def send_transfer(client: int) -> tuple[float, str]:
    payer, payee = random.sample(range(3), 2)
    return send_transaction(client, "accounts", "SET latest.amount = :value ADD balance :value", {payer: {"N": "-1"}, payee: {"N": "1"}})


def send_batch(worker: int) -> tuple[float, str]:
    first_ledger = worker * LEDGERS_PER_CALL if IS_CONTROL else 0
    return send_transaction(worker, "ledgers", "SET entries = list_append(entries, :value)",
                            {first_ledger + offset: {"L": [{"N": "1"}]} for offset in range(LEDGERS_PER_CALL)})


def repeat_calls(send: Callable[[int], tuple[float, str]], client: int, seconds: float) -> list[tuple[float, str]]:
    deadline, results = time.monotonic() + seconds, []
    while time.monotonic() < deadline:
        results.append(send(client))
    return results


def run_load(senders: list[Callable], seconds: float) -> tuple[float, str]:
    """Returns the p99 latency of senders[0], and a description of all results."""
    with ThreadPoolExecutor(WORKER_COUNT * len(senders)) as pool:
        futures = [[pool.submit(repeat_calls, send, client, seconds) for client in range(WORKER_COUNT)] for send in senders]
    results = [sorted(result for future in group for result in future.result()) for group in futures]
    return results[0][len(results[0]) * 99 // 100][0], ", ".join(
        f"{send.__name__} p50 {group[len(group) // 2][0]:.0f} ms p99 {group[len(group) * 99 // 100][0]:.0f} ms "
        f"{dict(collections.Counter(outcome for _, outcome in group))}" for send, group in zip(senders, results))


quiet_p99, quiet_description = run_load([send_transfer], 8)
busy_p99, busy_description = run_load([send_transfer, send_batch], 30)
report_result(busy_p99 <= 10 * quiet_p99 + 200, f"quiet: {quiet_description}; with the job: {busy_description}")
