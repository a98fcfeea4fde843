"""A copy of a one-node cluster reaches the original if its --join still names the original.

Steps: copy the data directory of a stopped one-node cluster, and restart the original. Start the copy at another address,
with the same --join. --control runs `lamina relocate` on the copy first, and changes --join.

Expected: the copy refuses to start, or never contacts the original.
Got: it returns a value that only the original has, and its write is stored in the original's commit log.

Cause (from reading): checkMove in internal/store/relocation.go takes the running original for proof of a valid move.
"""
from harness import *

MARKER = uuid.uuid4().hex
ITEM = {"TableName": "accounts", "Key": {"pk": {"S": "alice"}}}
ORIGINAL_ENDPOINT, COPY_ENDPOINT = f"127.0.0.1:{BASE_PORT}", f"127.0.0.1:{BASE_PORT + 10}"


def get_cluster_flags(base_port: int, certificate_name: str = "certs") -> tuple[str, str]:
    return f"--certs-dir={WORK_DIRECTORY / certificate_name}", f"--join=127.0.0.1:{base_port + 2}"


def start_nodes(directory_name: str, base_port: int, certificate_name: str = "certs") -> list[subprocess.Popen]:
    """Returns the API process and the store process."""
    flags = ("--zone=a", *get_cluster_flags(base_port, certificate_name))
    return [start_process(BINARY, "api", "--name=api", f"--listen=127.0.0.1:{base_port}", f"--peer-listen=127.0.0.1:{base_port + 1}", *flags),
            start_process(BINARY, "store", "--name=store", f"--listen=127.0.0.1:{base_port + 2}", "--cache-size=128MiB",
                          f"--data-dir={WORK_DIRECTORY / directory_name}", *flags[:2], f"--join=127.0.0.1:{(base_port if IS_CONTROL else BASE_PORT) + 2}")]


def kill_nodes(processes: list[subprocess.Popen]) -> None:
    for process in processes:
        process.kill()
        process.wait()


def write_value(value: str) -> None:
    call_successfully(ORIGINAL_ENDPOINT, "PutItem", {"TableName": "accounts", "Item": {**ITEM["Key"], "value": {"S": value}}})


def read_copy(request: dict, timeout: float) -> dict | None:
    """Returns the GetItem response, or None if no attempt succeeds within timeout."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            status, body = call(COPY_ENDPOINT, "GetItem", request)
            if status == 200:
                return body
        time.sleep(0.02)
    return None


run_command("certs", "create", get_cluster_flags(BASE_PORT)[0]).check_returncode()
original_processes = start_nodes("original", BASE_PORT)
run_command("init", *get_cluster_flags(BASE_PORT)).check_returncode()
create_table(ORIGINAL_ENDPOINT, "accounts")
write_value("before the copy")
kill_nodes(original_processes)
shutil.copytree(WORK_DIRECTORY / "original", WORK_DIRECTORY / "copy")
start_nodes("original", BASE_PORT)
write_value("original")

copy_certificate_name = "new-certs" if IS_CONTROL else "certs"
if IS_CONTROL:
    run_command("certs", "create", f"--certs-dir={WORK_DIRECTORY / 'new-certs'}").check_returncode()
    run_command("relocate", f"--certs-dir={WORK_DIRECTORY / 'new-certs'}", f"--data-dir={WORK_DIRECTORY / 'copy'}").check_returncode()
copy_processes = start_nodes("copy", BASE_PORT + 10, copy_certificate_name)
time.sleep(1)
first_read = read_copy(ITEM, 10)
if copy_processes[1].poll() is not None:
    report_result(True, "the copy refused to start")
write_status, _ = call(COPY_ENDPOINT, "PutItem", {"TableName": "accounts", "Item": {"pk": {"S": MARKER}}})
time.sleep(3)
is_in_original_log = any(MARKER.encode() in path.read_bytes() for path in (WORK_DIRECTORY / "original" / "log").iterdir())
kill_nodes(copy_processes)
start_nodes("copy", BASE_PORT + 10, copy_certificate_name)
marker_read = read_copy({"TableName": "accounts", "Key": {"pk": {"S": MARKER}}}, 30)
first_value = (first_read or {}).get("Item", {}).get("value", {}).get("S")
report_result(first_value != "original" and not is_in_original_log and marker_read is not None and (write_status != 200 or "Item" in marker_read),
              f"the copy read {first_value!r}; its write got status {write_status}; that write is in the original's commit log: "
              f"{is_in_original_log}; reading it from the restarted copy gives {marker_read}")
