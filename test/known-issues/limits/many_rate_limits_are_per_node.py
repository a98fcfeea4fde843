"""With more than 256 rate-limited access keys or tables in use on a node, their limits no longer hold for the cluster.

Steps: start three API nodes. Give 600 access keys max_calls_per_second = 10. Each key sends 10 calls a second to each node.
--control uses 200 keys. Count the answered calls from second 5 to second 15.

Expected: about 10 a second for each key.
Got: about 19 a second for each key, for as long as the load lasts. The control gets about 11.

Cause: a heartbeat keeps only the 256 demands with the most attempts, and the summary 1,024 (internal/heartbeat/load.go,
sender.go). For any other, limiter.getRate (internal/admission/limit.go) gives each node the whole limit.
journal/api-heartbeat.md mentions only the 1,024. getRate also favours a node whenever its peers used nothing in their last
500 ms, so small limits are exceeded with one key too: on six nodes, limits of 1, 2, 5 and 10 gave 2.7, 3.8, 7.2 and 12.4 a second.
"""
from _load import *

LIMIT, FIRST_SECOND, END_SECOND = 10, 5, 15
access_keys = [f"merchant-{index}" for index in range(200 if IS_CONTROL else 600)]
credentials_flag = write_credentials({key: f'read = ["accounts"]\nmax_calls_per_second = {LIMIT}' for key in access_keys})
endpoints, nodes = start_cluster(api_count=3, flags=(credentials_flag,))
create_table(endpoints[0], "accounts")
results = run_flows(*(
    define_flow(endpoint, [endpoint], "GetItem", {"TableName": "accounts", "Key": {"pk": {"S": "alice"}}}, len(access_keys), END_SECOND,
                Rate=LIMIT * len(access_keys), AccessKeys=access_keys, ErrorDelaySeconds=0) for endpoint in endpoints))
counts = [count for result in results.values() for count in result["CountsBySecond"][FIRST_SECOND:END_SECOND]]
key_seconds = len(access_keys) * (END_SECOND - FIRST_SECOND)
offered_rate = sum(sum(count.values()) for count in counts) / key_seconds
answered_rate = sum(count.get("OK", 0) for count in counts) / key_seconds
if offered_rate < 2.5 * LIMIT:
    raise RuntimeError(f"each key offered only {offered_rate:.1f} calls a second")
report_result(answered_rate <= 1.3 * LIMIT,
              f"each of {len(access_keys)} keys offered {offered_rate:.1f} calls a second and got {answered_rate:.1f}; the limit is {LIMIT}")
