"""On FoundationDB, all writes are refused for 10 s after an outage of the API nodes that exceeds 15.5 minutes.

Steps: run API nodes on three machines (UTS namespaces), kill them, and start three new machines 16 minutes later.
  To avoid the wait, the clocks of the first three are set 16 minutes back before the kill. --control uses 5 s.
Expected: correctly dated writes succeed once the nodes answer reads.
Got: for 10 s, every write gets ServiceUnavailable, "more than 15 minutes from the store's clock".
Cause: a sample is live for 10 s of store time, which stops during the outage (internal/kv/fdb/wall_time.go).
  So the stopped machines decide the median, and WallTimeLag is 0 (wall_time.go). The allowance for stopped
  machines (internal/table/token/lifetime.go) applies only to fewer than three live samples.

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


OUTAGE_SECONDS = 5 if IS_CONTROL else 16 * 60

start_foundationdb()
nodes = [start_api_node(index, hostname=f"machine-{index}") for index in range(3)]
create_table(nodes[0][0], "payments")
for _, process in nodes:
    offset_process_clock(process.pid, -OUTAGE_SECONDS)
time.sleep(4)
for _, process in nodes:
    process.kill()
    process.wait()
endpoints = [start_api_node(index, hostname=f"replacement-{index}")[0] for index in range(3)]
errors = []
for index in range(40):
    response = call(endpoints[index % 3], "PutItem", {"TableName": "payments", "Item": {"pk": {"S": str(index)}}})
    errors += [response] if response[0] != 200 else []
    time.sleep(0.5)
report_result(not errors, f"{len(errors)} of 40 writes failed in 20 s: {errors[:1]}")
