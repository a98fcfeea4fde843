"""On FoundationDB with two live API machines, one fast clock makes the healthy machine refuse every write.

Steps: run API nodes on three machines (UTS namespaces). Set one process's clock 1 h ahead; writes succeed.
  Kill one of the other two, wait 15 s, and write through the remaining correct one. --control sets no offset.
Expected: a correctly dated write through the node with the correct clock succeeds.
Got: 20 of 20 writes get ServiceUnavailable, "more than 15 minutes from the store's clock".
Cause: Admit compares the request's date only with the latest live clock (internal/table/token/lifetime.go,
  internal/kv/fdb/wall_time.go).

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


start_foundationdb()
nodes = [start_api_node(index, hostname=f"machine-{index}") for index in range(3)]
healthy_endpoint = nodes[0][0]
create_table(healthy_endpoint, "payments")


def send_writes() -> list[tuple[int, dict]]:
    """Sends 20 writes to the healthy node in 10 s, and returns the error responses."""
    responses = []
    for index in range(20):
        responses.append(call(healthy_endpoint, "PutItem", {"TableName": "payments", "Item": {"pk": {"S": str(index)}}}))
        time.sleep(0.5)
    return [response for response in responses if response[0] != 200]


offset_process_clock(nodes[1][1].pid, 0 if IS_CONTROL else 3600)
time.sleep(3)
if errors := send_writes():
    report_result(False, f"with three machines, {len(errors)} of 20 writes failed: {errors[0]}")
nodes[2][1].kill()
time.sleep(15)
errors = send_writes()
report_result(not errors, f"with two machines, {len(errors)} of 20 writes failed on the machine with the correct clock: {errors[:1]}")
