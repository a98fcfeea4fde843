"""A transaction that needs over 2 s never commits if it has a hot item and arrives at a node other than that item's owner.

Steps:
1. Start two API nodes, and put 99 items of 390 kB.
2. Limit the large packets of this network namespace's loopback to 120 Mbit/s, so that a read of those items takes 2.6 s.
   Small packets are not limited.
3. Six clients write a fee account, whose queue gets an owner. --control writes another account instead.
4. Through the other node, send a transaction on the fee account and the 99 items. Retry it under one token, four attempts in all.

Expected: it commits, as in the control.
Got: every attempt ends as OutcomeUnknown after 5 s, and none has committed.

Cause: the owner gives a forwarded call forwardedCallTimeout, 2 s (internal/table/write/forward.go). The member then
leaves its queue, its group drops it before the commit (write/attempt.go), and the sender forwards it again from the start
(forward.go). Each repetition reads all chunks again, ahead of the fee account's other writes.
"""
import base64
import collections
import re
import socket
import threading
import urllib.request

from harness import *

if [name for _, name in socket.if_nameindex()] != ["lo"]:
    raise RuntimeError("run this script in a network namespace that has only loopback")


def build_update(key: str, expression: str) -> dict:
    return {"TableName": "accounts", "Key": {"pk": {"S": key}}, "UpdateExpression": expression, "ExpressionAttributeValues": {":one": {"N": "1"}}}


def count_grouped_calls(index: int) -> float:
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + 3 + index}/metrics").read().decode()
    return float(re.search(r"^lamina_write_group_calls_sum (\S+)", metrics, re.MULTILINE)[1])


def send_fee_writes(endpoint: str) -> None:
    while not is_stopping.wait(0.005):
        response = call(endpoint, "UpdateItem", build_update("other" if IS_CONTROL else "fee", FEE_EXPRESSION))
        fee_answers[get_error_code(response) or "OK"] += 1


FEE_EXPRESSION = "ADD balance :one REMOVE pending"
cluster = Cluster("cluster", BASE_PORT, api_count=2).create()
create_table(cluster.endpoints[0], "accounts")
document = {"B": base64.b64encode(os.urandom(390_000)).decode()}
for index in range(99):
    call_successfully(cluster.endpoints[0], "PutItem", {"TableName": "accounts", "Item": {"pk": {"S": f"invoice-{index}"}, "document": document}})
time.sleep(6)
# Packets of 8,192 bytes or more have one of the top three bits of the IP length set.
subprocess.run("ip link set lo mtu 16000 && tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 120mbit quantum 60000 && "
               "for bit in 0x8000 0x4000 0x2000; do tc filter add dev lo parent 1: protocol ip u32 match u16 $bit $bit at 2 flowid 1:1 || exit 1; done",
               shell=True, check=True)
is_stopping, fee_answers = threading.Event(), collections.Counter()
for index in range(6):
    threading.Thread(target=send_fee_writes, args=(cluster.endpoints[index % 2],), daemon=True).start()
time.sleep(3)
endpoint = cluster.endpoints[min(range(2), key=count_grouped_calls)]
actions = [build_update("fee", FEE_EXPRESSION)]
actions += [build_update(f"invoice-{index}", "ADD paid_count :one") | {"ConditionExpression": "attribute_exists(document)"} for index in range(99)]
transaction, answers = {"ClientRequestToken": "settlement-1", "TransactItems": [{"Update": action} for action in actions]}, []
while len(answers) < 4 and not any(code == "OK" for code, _ in answers):
    start_time = time.monotonic()
    answers.append((get_error_code(call(endpoint, "TransactWriteItems", transaction)) or "OK", round(time.monotonic() - start_time, 1)))
    time.sleep(2)
is_stopping.set()
time.sleep(3)
invoice = call_successfully(endpoint, "GetItem", {"TableName": "accounts", "Key": {"pk": {"S": "invoice-0"}}, "ProjectionExpression": "paid_count"})
report_result(answers[-1][0] == "OK", f"attempts and seconds: {answers}; an invoice has {invoice['Item']}; the other writes got {dict(fee_answers)}")
