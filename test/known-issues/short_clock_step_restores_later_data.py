"""After a clock was 62 s behind for 6 s, a restore to an earlier second returns later data, with no error.

Steps:
 1. Start `lamina dev`, enable recovery, write "before", and note a second T. Then delete "before" and write "after".
 2. Put the process's wall clock 62 s (--control: 80 s) behind for 6 s, and correct it. A preloaded library does that for this process only.
 3. Restore the table to T.

Expected: the table has "before".
Got: the restore succeeds, lacks "before", and has "after".

Cause (from reading): A step back of over 60 s starts a chain. At the correction, takeWholeSeconds
 (internal/backup/capture/timeline.go) first ends a round MaxRoundSeconds (5 s) into the jump. The remaining 57 s are below
 maxClockStep, so recordSkip (clock.go) stores nothing, and the new chain claims the old chain's seconds. For the same reason, the
 first 5 s of any longer correction are outside its skip.
"""
import mmap
import struct

from harness import *

# The library replaces the vDSO of the process that loads it, and adds the seconds in CLOCK_OFFSET_FILE to CLOCK_REALTIME.
CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <elf.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#define OFFSET_ADDRESS ((volatile long *)0x200000000000)
int __vdso_clock_gettime(long clock_id, struct timespec *result) {
    long status;
    __asm__ volatile("syscall" : "=a"(status) : "a"(SYS_clock_gettime), "D"(clock_id), "S"(result) : "rcx", "r11", "memory");
    if ((int)clock_id == CLOCK_REALTIME) result->tv_sec += *OFFSET_ADDRESS;
    return status;
}
__attribute__((constructor)) static void replace_vdso(int argc, char **argv, char **envp) {
    mmap((void *)OFFSET_ADDRESS, 8, PROT_READ, MAP_SHARED | MAP_FIXED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
    void *image = mmap(0, 1 << 16, PROT_READ | PROT_EXEC, MAP_PRIVATE, open(getenv("LD_PRELOAD"), O_RDONLY), 0);
    while (*envp) envp++;
    for (Elf64_auxv_t *entry = (Elf64_auxv_t *)(envp + 1); entry->a_type != AT_NULL; entry++)
        if (entry->a_type == AT_SYSINFO_EHDR) entry->a_un.a_val = (unsigned long)image;
}
"""


def build_clock_library() -> Path:
    (WORK_DIRECTORY / "clock.c").write_text(CLOCK_LIBRARY_SOURCE)
    (WORK_DIRECTORY / "clock.map").write_text("LINUX_2.6 { global: __vdso_clock_gettime; local: *; };")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-fno-stack-protector", "-Wl,--version-script=clock.map", "-o", "clock.so", "clock.c"],
                   cwd=WORK_DIRECTORY, check=True)
    return WORK_DIRECTORY / "clock.so"


offset_path, endpoint = WORK_DIRECTORY / "offset", f"127.0.0.1:{BASE_PORT}"
offset_path.write_bytes(struct.pack("q", 0))
offset_file = open(offset_path, "r+b")
offset = mmap.mmap(offset_file.fileno(), 8)


def start_dev() -> subprocess.Popen:
    return start_process(BINARY, "dev", f"--listen={endpoint}", f"--data-dir={WORK_DIRECTORY}/data", f"--backup-url={WORK_DIRECTORY}/backup", env=environment)


def restore_keys(target_name: str) -> list[str]:
    call_successfully(endpoint, "RestoreTableToPointInTime", {"SourceTableName": "payments", "TargetTableName": target_name, "RestoreDateTime": restore_time})
    wait_until(lambda: call_successfully(endpoint, "DescribeTable", {"TableName": target_name})["Table"]["TableStatus"] == "ACTIVE", "the restore")
    return [item["pk"]["S"] for item in scan_items(endpoint, target_name)]


environment = {"GOMAXPROCS": "2", **os.environ, "LD_PRELOAD": str(build_clock_library()), "CLOCK_OFFSET_FILE": str(offset_path)}
process = start_dev()
create_table(endpoint, "payments")
call_successfully(endpoint, "UpdateContinuousBackups", {"TableName": "payments", "PointInTimeRecoverySpecification": {"PointInTimeRecoveryEnabled": True}})
call_successfully(endpoint, "PutItem", {"TableName": "payments", "Item": {"pk": {"S": "before"}}})
time.sleep(5)
restore_time = int(time.time())
time.sleep(2)
call_successfully(endpoint, "DeleteItem", {"TableName": "payments", "Key": {"pk": {"S": "before"}}})
call_successfully(endpoint, "PutItem", {"TableName": "payments", "Item": {"pk": {"S": "after"}}})
time.sleep(3)
offset[:] = struct.pack("q", -80 if IS_CONTROL else -62)
time.sleep(6)
offset[:] = struct.pack("q", 0)
time.sleep(8)
restored_keys = restore_keys("restored")
report_result(restored_keys == ["before"], f"the restore has {restored_keys}, expected ['before']")
