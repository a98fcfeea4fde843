"""The first and only attempt of a transaction commits, but its ConsumedCapacity has read units, as a retry's has.

Steps:
1. 16 clients put one item in transactions with ReturnConsumedCapacity. Each call has a new invocation id, and is sent once.
2. Pause the API node that gets no client's call for 0.7 s, six times, for each of the three in turn. --control does not.

Expected: every success reports 2 write units.
Got: 8 to 10 successes report {"CapacityUnits": 2.0, "ReadCapacityUnits": 2.0} and no write units. A client that recognizes
a duplicate by its read units takes its own new write for an earlier one. The writes themselves apply once.

Cause: the sender repeats the unanswered call, and finds the record of its own commit (internal/table/write/replay.go).
That sets isReplay, which selects the replay's capacity (internal/table/write/result.go), although the client has
sent no retry. By the code, the same holds for any commit whose reply is lost inside the cluster.
"""
import collections
import threading
from concurrent.futures import ThreadPoolExecutor

from _load import *
from harness import *

CLIENT_COUNT, PAUSE_COUNT = 16, 6

endpoints, nodes = start_cluster(api_count=3)
create_table(endpoints[0], "accounts")
time.sleep(3)  # The API nodes learn of each other from heartbeats.
outcomes, examples = collections.Counter(), []


def send_transactions(endpoint: str, has_ended: threading.Event) -> None:
    while not has_ended.is_set():
        response = call(endpoint, "TransactWriteItems", {"ReturnConsumedCapacity": "TOTAL", "TransactItems": [
            {"Put": {"TableName": "accounts", "Item": {"pk": {"S": "merchant"}, "last_payment": {"S": str(uuid.uuid4())}}}}]})
        if response[0] != 200:
            outcomes[get_error_code(response)] += 1
        elif response[1]["ConsumedCapacity"][0].get("WriteCapacityUnits"):
            outcomes["write units"] += 1
        else:
            outcomes["no write units"] += 1
            examples.append(response[1])


# Each API node is paused in turn, so one of them is the item's owner.
for paused_index, paused_node in enumerate(nodes[:len(endpoints)]):
    other_endpoints, has_ended = endpoints[:paused_index] + endpoints[paused_index + 1:], threading.Event()
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [executor.submit(send_transactions, other_endpoints[index % 2], has_ended) for index in range(CLIENT_COUNT)]
        for _ in range(PAUSE_COUNT):
            time.sleep(0.6)
            if not IS_CONTROL:
                os.kill(paused_node["pid"], signal.SIGSTOP)
                time.sleep(0.7)
                os.kill(paused_node["pid"], signal.SIGCONT)
        has_ended.set()
    for client in clients:
        client.result()
if not IS_CONTROL and not read_write_metrics(nodes)["forward_failures_total"]:
    raise RuntimeError(f"no forwarded call was interrupted: {outcomes}")
report_result(not examples, f"{dict(outcomes)}; {examples[:1]}")
