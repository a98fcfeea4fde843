"""The replay of UpdateContinuousBackups returns the table's current setting, not the original result.

Steps:
 1. Enable point-in-time recovery under an Idempotency-Key.
 2. Disable it with another call. --control omits this.
 3. Retry the first call.

Expected: status 200 with ENABLED.
Got: status 200 with DISABLED, as the answer to a request that enables recovery. The setting is not applied twice.

Cause: internal/table/control/recovery.go overwrites the recorded response with a later read (response = current), also for a replay.
Also, 0.2.0 recorded an EmptyResponse, so the replay of its record, if the
read fails or the table has been deleted, has ContinuousBackupsStatus "" and PointInTimeRecoveryStatus "".
"""
from harness import *

(endpoint,), _ = start_cluster()
create_table(endpoint, "accounts")


def set_recovery(is_enabled: bool, idempotency_key: str) -> str:
    response = call_successfully(endpoint, "UpdateContinuousBackups", {
        "TableName": "accounts", "PointInTimeRecoverySpecification": {"PointInTimeRecoveryEnabled": is_enabled}}, headers={"Idempotency-Key": idempotency_key})
    return response["ContinuousBackupsDescription"]["PointInTimeRecoveryDescription"]["PointInTimeRecoveryStatus"]


original_status = set_recovery(True, "enable")
if not IS_CONTROL:
    set_recovery(False, "disable")
replayed_status = set_recovery(True, "enable")
report_result(original_status == replayed_status, f"original {original_status}, replay {replayed_status}")
