"""On FoundationDB, AT_TIMESTAMP skips acknowledged stream records after an outage. Every clock is correct.

Steps: run API nodes on machines a and b (UTS namespaces). Kill b. Kill FoundationDB for 40 s, and restart it.
  Start the replacement machine c. Put 200 items alternately through a and c. Read with AT_TIMESTAMP.
  --control replaces b without the outage.
Expected: an iterator returns every record whose ApproximateCreationDateTime is after its Timestamp.
Got: some iterators omit most of those records, such as 50 of 71, with no error. TRIM_HORIZON returns all.
Cause: with fewer than three live machines, wall time is the earliest sample, b's (internal/kv/fdb/wall_time.go).
  Node a advances it by its monotonic clock (wall_time.go), but c by store time, which omits the outage
  (wall_time.go). So the two nodes disagree by the outage's length until the sample expires after 10 minutes.
  GetChangeTime corrects at most 5 s (internal/table/stream/write.go). The binary search of seekTime assumes
  at most 5 s of disorder (internal/table/stream/iterator.go), so one record of c makes it skip those of a.
  The manual allows a late wall time, but the skipped records have correct timestamps.

BINARY must be built with -tags fdb. fdbserver and fdbcli must be on the PATH.
"""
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


def read_records(endpoint: str, stream_arn: str, **iterator_start: Any) -> dict[str, float]:
    """Returns the ApproximateCreationDateTime of each record from iterator_start on, by partition key."""
    creation_times = {}
    for shard in call_successfully(endpoint, "DescribeStream", {"StreamArn": stream_arn})["StreamDescription"]["Shards"]:
        request = {"StreamArn": stream_arn, "ShardId": shard["ShardId"], **iterator_start}
        iterator = call_successfully(endpoint, "GetShardIterator", request)["ShardIterator"]
        while iterator and (page := call_successfully(endpoint, "GetRecords", {"ShardIterator": iterator}))["Records"]:
            for record in page["Records"]:
                creation_times[record["dynamodb"]["Keys"]["pk"]["S"]] = record["dynamodb"]["ApproximateCreationDateTime"]
            iterator = page.get("NextShardIterator")
    return creation_times


OUTAGE_SECONDS, PAYMENT_COUNT = 40, 200

server = start_foundationdb()
surviving_endpoint, _ = start_api_node(0, hostname="machine-a")
_, replaced_node = start_api_node(1, hostname="machine-b")
create_table(surviving_endpoint, "payments", StreamSpecification={"StreamEnabled": True, "StreamViewType": "KEYS_ONLY"})
stream_arn = call_successfully(surviving_endpoint, "DescribeTable", {"TableName": "payments"})["Table"]["LatestStreamArn"]
time.sleep(3)

replaced_node.kill()
time.sleep(1)
if not IS_CONTROL:
    server.kill()
    time.sleep(OUTAGE_SECONDS)
    start_fdbserver()
new_endpoint, _ = start_api_node(2, hostname="machine-c")
time.sleep(15)

send_times = {}
for index in range(PAYMENT_COUNT):
    key = f"payment-{index}"
    send_times[key] = time.time()
    call_successfully((surviving_endpoint, new_endpoint)[index % 2], "PutItem", {"TableName": "payments", "Item": {"pk": {"S": key}}})
    time.sleep(0.1)

creation_times = read_records(surviving_endpoint, stream_arn, ShardIteratorType="TRIM_HORIZON")
if len(creation_times) != PAYMENT_COUNT:
    report_result(False, f"TRIM_HORIZON returned {len(creation_times)} records, expected {PAYMENT_COUNT}")
print(f"largest backdating of a record: {max(send_times[key] - creation_times[key] for key in send_times):.1f} s")
skipped_counts = []
for timestamp in range(int(send_times["payment-0"]) - 2, int(time.time()), 2):
    returned = read_records(surviving_endpoint, stream_arn, ShardIteratorType="AT_TIMESTAMP", Timestamp=timestamp)
    # A record is expected only if its own timestamp and its real send time are both after Timestamp.
    expected = [key for key in send_times if min(creation_times[key], send_times[key]) >= timestamp + 1]
    skipped_counts.append((sum(key not in returned for key in expected), len(expected)))
report_result(not any(skipped for skipped, _ in skipped_counts), f"(skipped, expected) records of each AT_TIMESTAMP iterator: {skipped_counts}")
