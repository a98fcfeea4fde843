"""With the Java SDK v2, equal writes at a high rate are acknowledged and silently dropped.

Steps: draw ids from the unchanged SDK until one repeats (about 21 million). Then send the two calls that had it, 3 s apart, each
as a first attempt. To save an hour, the calls between them are not sent, and the transport gives the two their drawn id.
ID_SOURCE=client draws the ids from whole updateItem calls on a stub transport, instead of from the SDK's generator class.
Transactions are safe, since their ClientRequestToken is a secure UUID. The control sends two calls with different ids.

Cause: internal/table/token/token.go names a call by its fingerprint and invocation id alone. journal/token-design.md knows
of the 48 bits, but the fingerprint separates only different requests. A request marked attempt=1 replays the record of another
attempt=1 with another X-Amz-Date, although the SDK never sends that for one call.
"""
import os
import subprocess
from pathlib import Path

from harness import ARGUMENTS, IS_CONTROL, WORK_DIRECTORY, call_successfully, create_table, report_result, start_cluster

classpath_file = WORK_DIRECTORY / "classpath.txt"  # `make sdk` downloads the SDK.
subprocess.run(["mvn", "--offline", "--batch-mode", "--quiet", "--file", f"{ARGUMENTS.checkout}/test/sdk/java/pom.xml",
                "dependency:build-classpath", f"-Dmdep.outputFile={classpath_file}"], check=True)
(endpoint,), _ = start_cluster(store_count=1)
create_table(endpoint, "counters")
id_count, *results = subprocess.run(
    ["java", "-Xmx1200m", "-XX:+UseParallelGC", "-cp", classpath_file.read_text(), Path(__file__).with_name("_InvocationIdCollision.java"), f"http://{endpoint}",
     os.environ.get("ID_SOURCE", "stage"), "control" if IS_CONTROL else "collision"], stdout=subprocess.PIPE, text=True, check=True).stdout.split()
balance = call_successfully(endpoint, "GetItem", {"TableName": "counters", "Key": {"pk": {"S": "fees"}}})["Item"]["balance"]["N"]
report_result(balance == "2", f"after {int(id_count):,} ids, two acknowledged increments returned {results} and left the balance {balance}, expected 2")
