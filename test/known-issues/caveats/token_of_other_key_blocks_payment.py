"""An access key with no right on the payment tables blocks a payment by using the same token on its own table.

Steps, with three access keys. With --control each puts its own name before its tokens.
1. The key "notifier", which may write only notifications, writes with the Idempotency-Key "order-1".
2. The payment service sends its transaction with the ClientRequestToken "order-1", and the operator runs `lamina lookup`.
3. Two keys each credit 10 to one account, under the same Idempotency-Key.

Expected: the payment commits.
Got: IdempotentParameterMismatchException, which lasts as long as the record, 44 to 88 minutes. `lamina lookup` with the cluster's
certificates prints "COMMITTED: the write was applied" and "Tables: notifications". With the payment service's key it gets
AccessDeniedException. In step 3 both credits succeed, and the balance is 10.

Cause: the digest of an explicit token has neither tables nor an access key (internal/table/token/token.go).

Safe default: add the names of the request's tables to the digest, or treat a record with only other tables as another call's. A
real retry has the same tables, so it stays protected under any key. `lookup` would then need a table, or list all matches.
Step 3 cannot be told from a retry after a key's rotation. It needs a setting that names a key's namespace, so it is not judged.
"""
from _cluster import *

NOTIFIER, REWARDS = ("notifier", "notifier-secret-0123456789"), ("rewards", "rewards-secret-0123456789")
credentials_path = WORK_DIRECTORY / "credentials.toml"
credentials_path.write_text("".join(
    f'[[key]]\naccess_key_id = "{key_id}"\nsecret_access_key = "{secret}"\n{rights}\n' for (key_id, secret), rights in [
        ((ACCESS_KEY, SECRET_KEY), 'write = ["accounts", "payments"]\nadmin = ["*"]'),
        (NOTIFIER, 'write = ["notifications"]'), (REWARDS, 'write = ["accounts"]')]))
(endpoint,), _ = start_cluster(flags=(f"--api-arg=--credentials-file={credentials_path}",))
for table in ("accounts", "payments", "notifications"):
    create_table(endpoint, table)


def build_token(order_id: str, access_key: str) -> str:
    return f"{access_key}-{order_id}" if IS_CONTROL else order_id


def build_credit(account: str) -> dict:
    return {"TableName": "accounts", "Key": {"pk": {"S": account}}, "UpdateExpression": "ADD balance :amount",
            "ExpressionAttributeValues": {":amount": {"N": "10"}}}


call_successfully(endpoint, "PutItem", {"TableName": "notifications", "Item": {"pk": {"S": "order-1"}}},
                  headers={"Idempotency-Key": build_token("order-1", NOTIFIER[0])}, credentials=NOTIFIER)
payment_token = build_token("order-1", ACCESS_KEY)
payment_response = call(endpoint, "TransactWriteItems", {"ClientRequestToken": payment_token, "TransactItems": [
    {"Put": {"TableName": "payments", "Item": {"pk": {"S": "order-1"}}}}, {"Update": build_credit("merchant")}]})
print("payment:", payment_response)
for target_flags in ([f"--data-dir={WORK_DIRECTORY / 'cluster'}"],
                     [f"--endpoint=http://{endpoint}", f"--access-key={ACCESS_KEY}", f"--secret-key={SECRET_KEY}"]):
    lookup = run_command("lookup", payment_token, *target_flags)
    print(f"lookup {target_flags[0].partition('=')[0]}: {lookup.stdout + lookup.stderr!r}")

credit_statuses = [call(endpoint, "UpdateItem", build_credit("alice"), headers={"Idempotency-Key": build_token("credit-7", credentials[0])},
                        credentials=credentials)[0] for credentials in (REWARDS, (ACCESS_KEY, SECRET_KEY))]
balance = int(call_successfully(endpoint, "GetItem", {"TableName": "accounts", "Key": {"pk": {"S": "alice"}}})["Item"]["balance"]["N"])
payment_count = len(scan_items(endpoint, "payments"))
# The second case has no fix while a token survives the rotation of a key, so it does not decide the result.
report_result(payment_count == 1, f"{payment_count=}; two keys' credits of 10 got {credit_statuses}, and {balance=}")
