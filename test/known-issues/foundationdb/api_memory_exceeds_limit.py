"""On a slow FoundationDB, small reads within the default limits take an API node past 2 GiB.

Steps: 4,000 connections send BatchGetItem calls of 50 tiny items to one API node for 90 s. --control uses 40.
  fdbserver is paused for 60 ms of every 100 ms, so that it is the bottleneck on any machine.
Expected: the node's peak resident memory is at most 2,048 MiB. Throttling is acceptable.
Got: 2,590 to 2,881 MiB. Without the pauses: 1,967 to 2,027 MiB, and over 2,700 MiB with a slower fdbserver.
Cause: Get creates one native future and request for each key (internal/kv/fdb/read.go), with no bound on
  the outstanding reads of a process. Admission charges 1 KiB a key (internal/admission/cost.go) and counts no
  native memory. The bindings destroy futures and cancelled transactions (internal/kv/fdb/store.go) only in
  finalizers, and the heap ballast makes garbage collections rare. This is from reading, not from a native profile.

BINARY must be built with -tags fdb. fdbserver and fdbcli must be on the PATH.
"""
import asyncio
import collections
import re
import resource

from harness import *

CLUSTER_FILE = WORK_DIRECTORY / "fdb.cluster"


def run_fdbcli(command: str) -> str:
    return subprocess.run(["fdbcli", "-C", CLUSTER_FILE, "--timeout", "60", "--exec", command],
                          capture_output=True, text=True, check=True).stdout


def start_fdbserver(index: int = 0, *flags: str) -> subprocess.Popen:
    directory = WORK_DIRECTORY / f"fdb-{index}"
    directory.mkdir(exist_ok=True)
    return start_process("fdbserver", "-C", CLUSTER_FILE, "-p", f"127.0.0.1:{BASE_PORT + 50 + index}",
                         "-d", directory, "-L", directory, "-i", f"machine-{index}", *flags)


def start_foundationdb(*flags: str) -> subprocess.Popen:
    CLUSTER_FILE.write_text(f"lamina:test@127.0.0.1:{BASE_PORT + 50}\n")
    server = start_fdbserver(0, *flags)
    run_fdbcli("configure new single ssd")
    return server


def build_hostname_prefix(hostname: str) -> list[str]:
    """Returns an argv prefix that runs a program in a UTS namespace with hostname."""
    return ["unshare", "--map-root-user", "--uts", "sh", "-c", f'hostname {hostname} && exec "$@"', "sh"]


def start_api_node(index: int, *flags: str, hostname: str = "") -> tuple[str, subprocess.Popen]:
    endpoint = f"127.0.0.1:{BASE_PORT + index}"
    process = start_process(*(build_hostname_prefix(hostname) if hostname else []), BINARY, "api",
                            f"--fdb-cluster-file={CLUSTER_FILE}", f"--listen={endpoint}", f"--name=api-{index}", *flags)
    wait_until(lambda: call(endpoint, "ListTables", {})[0] == 200, endpoint)
    return endpoint, process


CONNECTION_COUNT, KEY_COUNT, LOAD_SECONDS, LIMIT_MIB = 40 if IS_CONTROL else 4000, 50, 90, 2048

descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
server = start_foundationdb()
endpoint, node = start_api_node(0)
create_table(endpoint, "accounts")
keys = [{"pk": {"S": str(index)}} for index in range(KEY_COUNT)]
for key in keys:
    call_successfully(endpoint, "PutItem", {"TableName": "accounts", "Item": {**key, "balance": {"N": "1"}}})

# A node without a credentials file accepts any signature.
body = json.dumps({"RequestItems": {"accounts": {"Keys": keys}}})
date = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
request = (f"POST / HTTP/1.1\r\nHost: {endpoint}\r\nX-Amz-Date: {date}\r\nContent-Type: application/x-amz-json-1.0\r\n"
           f"Authorization: AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{date[:8]}/us-east-1/dynamodb/aws4_request, "
           f"SignedHeaders=content-type;host;x-amz-date;x-amz-target, Signature={'0' * 64}\r\n"
           f"X-Amz-Target: DynamoDB_20120810.BatchGetItem\r\nContent-Length: {len(body)}\r\n\r\n{body}").encode()
status_counts: collections.Counter[int] = collections.Counter()


async def send_requests(start_delay: float) -> None:
    await asyncio.sleep(start_delay)
    reader, writer = await asyncio.open_connection(*endpoint.split(":"))
    while True:
        writer.write(request)
        header = await reader.readuntil(b"\r\n\r\n")
        await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", header)[1]))
        status = int(header.split()[1])
        status_counts[status] += 1
        if status != 200:
            await asyncio.sleep(0.5)


async def measure_peak_memory() -> int:
    """Returns the API node's peak resident memory in MiB."""
    tasks = [asyncio.create_task(send_requests(index / 1000)) for index in range(CONNECTION_COUNT)]
    deadline = time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline:
        server.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.06)
        server.send_signal(signal.SIGCONT)
        await asyncio.sleep(0.04)
    for task in tasks:
        task.cancel()
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) >> 10


peak_mib = asyncio.run(measure_peak_memory())
if not status_counts[200]:
    raise RuntimeError(f"no call succeeded: {status_counts}")
report_result(peak_mib <= LIMIT_MIB, f"peak resident memory {peak_mib} MiB, limit {LIMIT_MIB} MiB; HTTP statuses {dict(status_counts)}")
