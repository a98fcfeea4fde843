"""A flood of BatchGetItem calls takes a store node with a cache of 128 MiB to 2 GiB.

Steps (it uses ../limits/_load.py, and about 11 GB of memory, on a machine with at least 8 GiB more):
1. Run three store nodes with --cache-size=128MiB, and 12 API nodes.
2. Store 100 items of 7.9 kB, which have no chunks. --control stores items of 9.2 kB, which have.
3. 4,000 clients get all of them in one call, repeatedly, for 40 s.

Expected: no store node exceeds 1,664 MiB.
Got: the highest peak was 1,916 to 2,088 MiB, against about 500 MiB in the control. With one API node it was 1,199 MiB.
With GOMEMLIMIT=768MiB, the limit that a machine of 1 GiB gets, it was 817 MiB, so a cgroup limit avoids this.

Cause: these reads are not bulk reads (see ../limits/batch_get_flood_fails_payments.py), so only their count is bounded. A heap
profile has about 480 MB live: send queues of up to 32 MiB for each connection (internal/rpc/frame.go), and responses of up to
8 MiB for each worker (internal/store/storage/read.go), which are copied when their parts are joined and again into the queue.
The rest is presumably their garbage, since the soft limit is half of the machine's memory whatever --cache-size is
(cmd/lamina/store.go).
"""
import base64

from harness import *

sys.path.append(str(Path(__file__).parent.parent / "limits"))
from _load import define_flow, describe_result, get_peak_resident_mib, run_flows

CACHE_MIB, ALLOWANCE_MIB = 128, 1536
endpoints, nodes = start_cluster(api_count=12)
create_table(endpoints[0], "documents")
keys = [{"pk": {"S": f"document-{index}"}} for index in range(100)]
for key in keys:
    text = base64.b64encode(os.urandom(6900 if IS_CONTROL else 5900)).decode()
    call_successfully(endpoints[0], "PutItem", {"TableName": "documents", "Item": {**key, "text": {"S": text}}})
result = run_flows(define_flow("readers", endpoints, "BatchGetItem", {"RequestItems": {"documents": {"Keys": keys}}}, 4000, 40))["readers"]
if sum(result["Counts"].values()) < 8000:
    raise RuntimeError(f"the readers sent under 8,000 calls: {result['Counts']}")
peaks_mib = {node["name"]: get_peak_resident_mib(node["pid"]) for node in nodes if "api" not in node["roles"]}
report_result(max(peaks_mib.values()) <= CACHE_MIB + ALLOWANCE_MIB, f"peak resident MiB: {peaks_mib}; BatchGetItem: {describe_result(result)}")
