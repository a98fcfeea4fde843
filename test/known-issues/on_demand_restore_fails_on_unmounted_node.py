"""With --backup-on-demand, one API node whose backup volume is unmounted fails a restore, and calls an intact backup damaged.

Steps:
 1. Start two API nodes with --backup-on-demand and a shared backup directory. Create a backup, and let the chain close.
 2. Unmount the directory on the node that is not the coordinator; --control does not.
 3. Restore the backup through that node, up to 4 times.

Expected: the other node restores the table.
Got: the table is deleted, with "the backup is damaged: manifests/ID ...: the file does not exist".

Cause: checkLocation (internal/table/backup/runner.go) passes if no chain is running, so a missing file is
 permanent damage. It could check the newest closed chain's checkpoint.
"""
from harness import *

SHARED_DIRECTORY = WORK_DIRECTORY / "shared"


def set_mount(index: int, is_mounted: bool) -> None:
    """Points the mount point of API node index, a symbolic link, at the shared directory or at an empty local one."""
    target = SHARED_DIRECTORY if is_mounted else WORK_DIRECTORY / f"local-{index}"
    target.mkdir(exist_ok=True)
    (WORK_DIRECTORY / "link").symlink_to(target)
    (WORK_DIRECTORY / "link").rename(WORK_DIRECTORY / f"mount-{index}")


def start_mounted_cluster(api_count: int, *flags: str) -> tuple[list[str], list[subprocess.Popen]]:
    """Gives each API node its own mount point. Node 0 starts first, and so becomes the coordinator."""
    SHARED_DIRECTORY.mkdir()
    endpoints, nodes = start_cluster(api_count=api_count, flags=(f"--backup-url={SHARED_DIRECTORY}/lamina", *flags))
    api_nodes, processes = [node for node in nodes if "api" in node["roles"]], []
    for node in api_nodes:
        os.kill(node["pid"], signal.SIGTERM)
    time.sleep(3)
    for index, node in enumerate(api_nodes):
        set_mount(index, True)
        processes.append(start_process(*node["argv"], f"--backup-url={WORK_DIRECTORY}/mount-{index}/lamina"))
        call_successfully(endpoints[index], "ListTables", {})
        time.sleep(4 if index == 0 else 1)
    return endpoints, processes


(_, endpoint), _ = start_mounted_cluster(2, "--api-arg=--backup-on-demand")
create_table(endpoint, "payments")
backup_arn = call_successfully(endpoint, "CreateBackup", {"TableName": "payments", "BackupName": "backup"})["BackupDetails"]["BackupArn"]
wait_until(lambda: "AVAILABLE" in str(call(endpoint, "DescribeBackup", {"BackupArn": backup_arn})), "the on-demand backup")
time.sleep(4)
set_mount(1, IS_CONTROL)
for index in range(4):
    response = call(endpoint, "RestoreTableFromBackup", {"BackupArn": backup_arn, "TargetTableName": f"restored-{index}"})
    while response[0] == 200 and "'TableStatus': 'ACTIVE'" not in str(response):
        time.sleep(0.5)
        response = call(endpoint, "DescribeTable", {"TableName": f"restored-{index}"})
    if response[0] != 200:
        report_result(False, response)
report_result(True, "all 4 restores succeeded")
