"""200 concurrent CreateTable calls collapse into retries: most time out, and up to two thirds fail all ten attempts.

Steps:
1. Create 200 tables with distinct names from 200 threads, each with up to ten attempts. --control uses one thread.

Expected: all are created with at most three attempts on average. One thread takes 3 to 5 s, with no retry.
Got: 45 to 78 s and 870 to 1,476 attempts. 20 to 31 first attempts succeed, and 0, 43 and 79 calls fail in the end (128 with
shorter delays). In single runs, 10 threads had no error, 24 of 50 first attempts failed, and 456 of 500 calls failed in the end.
Other programs kept the machine's cores busy in all runs, the controls included.

Cause, by reading: every CreateTable reads and writes one id counter (internal/table/control/table.go), so one attempt of each
round commits. kv.RunTransaction (internal/kv/transaction.go) repeats all the others at once, with their reads, until their
deadline. Nothing queues a node's schema calls.
"""
import collections
import concurrent.futures
import random

from harness import *

TABLE_COUNT, MAX_ATTEMPT_COUNT = 200, 10
endpoints, _ = start_cluster(api_count=2)


def create_table_with_retries(index: int) -> list[str]:
    """Returns the result of each attempt. The delays and the count of attempts are those of boto3 for DynamoDB."""
    headers, results = {"amz-sdk-invocation-id": str(uuid.uuid4())}, []
    request = {"TableName": f"tenant-{index}", "BillingMode": "PAY_PER_REQUEST", "KeySchema": [{"AttributeName": "pk", "KeyType": "HASH"}],
               "AttributeDefinitions": [{"AttributeName": "pk", "AttributeType": "S"}]}
    for attempt in range(MAX_ATTEMPT_COUNT):
        response = call(random.choice(endpoints), "CreateTable", request, headers=headers)
        results.append(get_error_code(response) or "OK")
        if response[0] < 500 and results[-1] != "ThrottlingException":
            break
        if attempt + 1 < MAX_ATTEMPT_COUNT:
            time.sleep(0.05 * 2 ** attempt)
    return results


start_time = time.monotonic()
with concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else TABLE_COUNT) as pool:
    attempts = list(pool.map(create_table_with_retries, range(TABLE_COUNT)))
first_results, last_results = (dict(collections.Counter(results[index] for results in attempts)) for index in (0, -1))
report_result(last_results == {"OK": TABLE_COUNT} and sum(map(len, attempts)) <= 3 * TABLE_COUNT,
              f"{time.monotonic() - start_time:.0f} s and {sum(map(len, attempts))} attempts; first attempts: {first_results}; last attempts: {last_results}")
