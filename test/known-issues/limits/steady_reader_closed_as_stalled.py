"""A client that reads a large response at 600 kB a second is closed as stalled.

Steps:
1. Store 40 items of 390 kB.
2. Four clients each read one BatchGetItem response of 7.8 MB at a steady 600 kB a second, with an MSS of 1,460 bytes.
   That takes 13 s, which is within --transfer-timeout.
3. Six other clients repeat large BatchGetItems, so that calls wait for memory. --control omits them.

Expected: all four responses arrive.
Got: two to four of their connections are closed in the middle of the body.

Cause, by reading: transferBytes (internal/api/connection.go) measures the time in one Write of 128 KiB. Linux reports a full socket as
writable only when a third of its send buffer is free, and that buffer grows to 4 MiB. So a Write blocks for over the 1 s of
stallTimeout even if the client reads several times 128 KiB a second, and abortStalledTransfers (connections.go) ends it.
"""
from _load import *

endpoints, nodes = start_cluster()
create_table(endpoints[0], "documents")
keys = [{"pk": {"S": f"document-{index}"}} for index in range(40)]
for key in keys:
    call_successfully(endpoints[0], "PutItem", {"TableName": "documents", "Item": {**key, "text": {"S": "x" * 390_000}}})
results = run_flows(
    define_flow("steady", endpoints, "BatchGetItem", {"RequestItems": {"documents": {"Keys": keys[:20]}}}, 4, 1,
                DownloadBytesPerSecond=600_000, SegmentBytes=1460, TimeoutSeconds=40),
    define_flow("batch", endpoints, "BatchGetItem", {"RequestItems": {"documents": {"Keys": keys}}}, 0 if IS_CONTROL else 6, 14,
                StartSeconds=1))
steady = results["steady"]
if set(steady["Counts"]) - {"OK", "NetworkError"}:
    raise RuntimeError(f"a steady client's call was refused: {steady['Counts']}")
report_result("NetworkError" not in steady["Counts"], f"steady clients: {describe_result(steady)}, {steady['Messages']}")
