"""A storage node that copies a range from a replica with a hung disk keeps a minute of that range's writes in memory.

Steps:
1. Start three storage nodes with --cache-size=64MiB. Put 26 MB of cold items, and overwrite 3,000 others at 30 MB/s or more.
2. Erase one node. Make the reads of another's large tables hang (strace delays them); --control does not. Start the erased node.
3. Sample its resident memory for 70 s.

Expected: at most 1,600 MiB. The third replica is healthy, and could serve the copy.
Got: 1,840 to 3,270 MiB, against 430 to 460 MiB with --control. The growth is proportional to the write rate. With `lamina drain`
of the hung node in place of the erasure, which is one fault, the drain took 62 s and the learner had 1,170 MiB (one run).

Cause: a page in flight clones every later mutation of its keys into laterMutations, with no limit
(internal/store/storage/copy.go). The source still answers pings, so the page ends only after copyTimeout, a minute
(copy_source.go), and is not hedged.

Needs strace.
"""
import base64
import multiprocessing
import random

from _nodes import *
from harness import *

MEMORY_LIMIT_MIB = 64 + 1536  # --cache-size, and the documented 1.5 GiB
DURATION, BATCH_ITEM_COUNT, ITEM_BYTES, MIN_BYTES_PER_SECOND = 70, 25, 7000, 30_000_000
READ_CALLS = "pread64,preadv,preadv2"

create_certificates()
cluster = Cluster("cluster", BASE_PORT + 10)
for roles in ["sequencer,log"] * 3 + ["storage"] * 3:
    cluster.add_store_node(f"--roles={roles}")
cluster.initialize()
endpoint = cluster.start_api_node(BASE_PORT, "b").address
create_table(endpoint, "documents")
for _ in range(150):  # These items are never read, so a copy of them needs the source's disk.
    cold_items = [{"pk": {"S": uuid.uuid4().hex}, "scan": {"B": base64.b64encode(os.urandom(ITEM_BYTES)).decode()}} for _ in range(BATCH_ITEM_COUNT)]
    call_successfully(endpoint, "BatchWriteItem", {"RequestItems": {"documents": [{"PutRequest": {"Item": item}} for item in cold_items]}})
source, _, learner = cluster.store_nodes[3:]


def overwrite_items(batch_count: Any) -> None:
    def build_request() -> bytes:
        items = [{"pk": {"S": str(key)}, "text": {"S": uuid.uuid4().hex.ljust(ITEM_BYTES)}} for key in random.sample(range(3000), BATCH_ITEM_COUNT)]
        return json.dumps({"RequestItems": {"documents": [{"PutRequest": {"Item": item}} for item in items]}}).encode()

    requests, deadline = [build_request() for _ in range(300)], time.monotonic() + DURATION + 20
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, http.client.HTTPException):
            batch_count.value += call(endpoint, "BatchWriteItem", random.choice(requests))[0] == 200


def read_resident_mib(node: Node) -> int:
    return int(Path(f"/proc/{node.process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


batch_counts = [multiprocessing.RawValue("q") for _ in range(4)]
writers = [multiprocessing.Process(target=overwrite_items, args=(count,), daemon=True) for count in batch_counts]
for writer in writers:
    writer.start()
time.sleep(12)
learner.stop()
shutil.rmtree(WORK_DIRECTORY / cluster.label / learner.name)
if not IS_CONTROL:
    tables = [path for path in (WORK_DIRECTORY / cluster.label / source.name / "storage").glob("*.sst") if path.stat().st_size > 1_000_000]
    if not tables:
        raise RuntimeError(f"{source.name} has no table above 1 MB")
    tracer = start_process("strace", "-f", "-o", "/dev/null", f"--trace={READ_CALLS}", f"--inject={READ_CALLS}:delay_enter=300s",
                           *(f"--trace-path={path}" for path in tables), "-p", source.process.pid)
    time.sleep(0.3)
learner.start()
start_time, start_count, max_resident_mib = time.monotonic(), sum(count.value for count in batch_counts), 0
while time.monotonic() < start_time + DURATION:
    time.sleep(0.5)
    max_resident_mib = max(max_resident_mib, read_resident_mib(learner))
bytes_per_second = (sum(count.value for count in batch_counts) - start_count) * BATCH_ITEM_COUNT * ITEM_BYTES / DURATION
for writer in writers:
    writer.kill()
if not IS_CONTROL:
    if tracer.poll() is not None:
        raise RuntimeError(f"strace has exited with {tracer.returncode}")
    tracer.kill()
observation = (f"at {bytes_per_second / 1e6:.0f} MB/s, the learner had up to {max_resident_mib} MiB resident, and the healthy replica "
               f"{read_resident_mib(cluster.store_nodes[4])} MiB")
if not IS_CONTROL and bytes_per_second < MIN_BYTES_PER_SECOND and max_resident_mib <= MEMORY_LIMIT_MIB:
    raise RuntimeError(f"the load is below {MIN_BYTES_PER_SECOND} bytes a second: {observation}")
report_result(max_resident_mib <= MEMORY_LIMIT_MIB, observation)
