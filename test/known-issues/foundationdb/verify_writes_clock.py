"""On FoundationDB, `lamina verify` writes to the store, and its machine's clock can stop all writes.

Steps: run one API node. Run verify on another machine (UTS namespace) whose clock is 1 h ahead, and then write
  through the API node. Kill the API node, run verify with a correct clock, and compare the adapter's keys.
  --control does not run verify.
Expected: verify changes no key, and every write succeeds.
Got: every write gets ServiceUnavailable until 10 s after verify exits. With no API node, verify writes the
  sample FE 'w' workstation and, if it runs for over 1 s, advances store time (FE 'c').
Cause: operator commands open the same store as an API node (cmd/lamina/target.go, cmd/lamina/foundationdb.go),
  and NewStore always starts advanceClock and exchangeClockSamples (internal/kv/fdb/store.go).

BINARY must be built with -tags fdb. fdbserver and fdbcli must be on the PATH.
"""
import ctypes
import struct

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


def offset_process_clock(pid: int, offset_seconds: int) -> None:
    """Adds offset_seconds to CLOCK_REALTIME in one child process (Linux, x86-64).

    Go reads the clock through the vDSO, so libfaketime has no effect. This redirects clock_gettime in the
    process's private copy of the vDSO. The program and the machine's clock are unchanged.
    """
    def find_vdso(process: object) -> list[int]:
        line = next(line for line in open(f"/proc/{process}/maps") if "[vdso]" in line)
        return [int(address, 16) for address in line.split()[0].split("-")]

    own_address = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value
    begin, end = find_vdso(pid)
    entry_address, stub_address = begin + own_address - find_vdso("self")[0], end - 32
    # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz return; add qword [rsi], offset_seconds; ret
    stub = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", offset_seconds) + b"\xc3"
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.05)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), stub, stub_address)
        os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", stub_address - entry_address - 5), entry_address)
    os.kill(pid, signal.SIGCONT)


def read_adapter_keys() -> set[str]:
    """Returns the rows from key 0xFE on, as fdbcli prints them."""
    return {line for line in run_fdbcli(r"getrange \xfe \xff 1000").splitlines() if line.startswith("`")}


start_foundationdb()
endpoint, node = start_api_node(0, hostname="api-machine")
create_table(endpoint, "payments", GlobalSecondaryIndexes=[
    {"IndexName": f"index-{index}", "KeySchema": [{"AttributeName": "pk", "KeyType": "HASH"}], "Projection": {"ProjectionType": "KEYS_ONLY"}}
    for index in range(2)])
for batch_index in range(400):
    requests = [{"PutRequest": {"Item": {"pk": {"S": f"{batch_index}-{index}"}}}} for index in range(25)]
    call_successfully(endpoint, "BatchWriteItem", {"RequestItems": {"payments": requests}})
verify_argv = [*build_hostname_prefix("workstation"), BINARY, "verify", f"--fdb-cluster-file={CLUSTER_FILE}"]

errors, write_count = [], 0
if not IS_CONTROL:
    verifier = start_process(*verify_argv)
    while "libfdb_c" not in Path(f"/proc/{verifier.pid}/maps").read_text():
        if verifier.poll() is not None:
            raise RuntimeError(f"verify exited with {verifier.returncode} before its clock was offset")
    offset_process_clock(verifier.pid, 3600)
    print(f"verify with a clock 1 h ahead exited with {verifier.wait(120)}")
for write_count in range(1, 31):
    response = call(endpoint, "PutItem", {"TableName": "payments", "Item": {"pk": {"S": "payment"}}})
    errors += [response] if response[0] != 200 else []
    time.sleep(0.5)

node.kill()
time.sleep(2)
rows_before = read_adapter_keys()
if not rows_before:
    raise RuntimeError("fdbcli returned no adapter keys")
if not IS_CONTROL:
    subprocess.run(verify_argv, check=True, capture_output=True)
changed_rows = read_adapter_keys() - rows_before
report_result(not errors and not changed_rows, f"{len(errors)} of {write_count} writes failed in the 15 s after verify: {errors[:1]}; "
              f"rows written while no API node ran: {sorted(changed_rows)}")
