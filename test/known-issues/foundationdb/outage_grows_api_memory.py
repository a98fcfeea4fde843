"""While FoundationDB is unavailable, an API node's memory grows by about 8 kB for each refused write, past 2 GiB.

Steps: 4,000 connections each send a three-item TransactWriteItems every 4 s. Kill FoundationDB,
  and keep sending. --control kills nothing.
Expected: the node's resident memory stays at most 2,048 MiB, however long the outage is.
Got: it passes 2,048 MiB after about 160 s. It stays under 1,010 MiB with no outage, with GetItem calls, and on
  the built-in store with all store nodes paused. Growth slows after 250 s: 2,819 MiB at 390 s.
Cause: each write requests its own read version (internal/kv/fdb/version.go). At the call's deadline,
  Cancel (internal/kv/fdb/store.go) ends the wait and frees the admission slot, but the client library keeps
  the request and its transaction state until the cluster answers. Nothing bounds these abandoned requests.
  A cancelled transaction is not reset either (store.go), so the rest of it waits for a finalizer.
  This is from reading, not from a native profile.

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


CONNECTION_COUNT, CALL_INTERVAL_SECONDS, OUTAGE_SECONDS, LIMIT_MIB = 4000, 4, 270, 2048

descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
server = start_foundationdb()
endpoint, node = start_api_node(0)
create_table(endpoint, "payments")
status_counts: collections.Counter[int] = collections.Counter()


def build_request() -> bytes:
    """Returns a TransactWriteItems of three items. A node without a credentials file accepts any signature."""
    token, date = uuid.uuid4().hex, time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    actions = [{"Put": {"TableName": "payments", "Item": {"pk": {"S": f"{token}-{index}"}}}} for index in range(3)]
    body = json.dumps({"ClientRequestToken": token, "TransactItems": actions})
    return (f"POST / HTTP/1.1\r\nHost: {endpoint}\r\nX-Amz-Date: {date}\r\nContent-Type: application/x-amz-json-1.0\r\n"
            f"Authorization: AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{date[:8]}/us-east-1/dynamodb/aws4_request, "
            f"SignedHeaders=content-type;host;x-amz-date;x-amz-target, Signature={'0' * 64}\r\n"
            f"X-Amz-Target: DynamoDB_20120810.TransactWriteItems\r\nContent-Length: {len(body)}\r\n\r\n{body}").encode()


async def send_requests(start_delay: float) -> None:
    await asyncio.sleep(start_delay)
    reader, writer = await asyncio.open_connection(*endpoint.split(":"))
    while True:
        next_call_time = time.monotonic() + CALL_INTERVAL_SECONDS
        writer.write(build_request())
        header = await reader.readuntil(b"\r\n\r\n")
        await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", header)[1]))
        status_counts[int(header.split()[1])] += 1
        await asyncio.sleep(next_call_time - time.monotonic())


async def sample_memory() -> list[int]:
    """Returns the API node's resident memory in MiB, every 10 s of the outage until it exceeds LIMIT_MIB."""
    tasks = [asyncio.create_task(send_requests(index / 1000)) for index in range(CONNECTION_COUNT)]
    await asyncio.sleep(10)
    if not status_counts[200]:
        raise RuntimeError(f"no call succeeded before the outage: {status_counts}")
    if not IS_CONTROL:
        server.kill()
    samples: list[int] = []
    while len(samples) < OUTAGE_SECONDS // 10 and max(samples, default=0) <= LIMIT_MIB:
        await asyncio.sleep(10)
        samples.append(int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) >> 10)
    for task in tasks:
        task.cancel()
    return samples


memory_samples = asyncio.run(sample_memory())
report_result(max(memory_samples) <= LIMIT_MIB, f"resident MiB every 10 s: {memory_samples}; HTTP statuses {dict(status_counts)}")
