"""Tests boto3 with its default retry settings. sdk_test.go sets the environment."""

import json
import os
import unittest
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import boto3

ENDPOINT = os.environ["AWS_ENDPOINT_URL"]
TABLE_DEFINITION = json.loads((Path(__file__).parent.parent / "payments-table.json").read_text())
PAYER_KEY = {"id": {"S": "payer"}}

session = boto3.Session(aws_access_key_id="test", aws_secret_access_key="test", region_name="us-east-1")
tables = session.client("dynamodb", endpoint_url=ENDPOINT)
streams = session.client("dynamodbstreams", endpoint_url=ENDPOINT)


def take_idempotency_key(params: dict[str, Any], context: dict[str, Any], **_: Any) -> None:
    context["idempotency_key"] = params.pop("IdempotencyKey", None)


def set_idempotency_header(params: dict[str, Any], context: dict[str, Any], **_: Any) -> None:
    if context["idempotency_key"]:
        params["headers"]["Idempotency-Key"] = context["idempotency_key"]


tables.meta.events.register("before-parameter-build.dynamodb", take_idempotency_key)
tables.meta.events.register("before-call.dynamodb", set_idempotency_header)


class SdkTest(unittest.TestCase):
    def setUp(self):
        self.table_name = self.id()
        table = tables.create_table(TableName=self.table_name, **TABLE_DEFINITION)
        self.stream_arn = table["TableDescription"]["LatestStreamArn"]
        tables.get_waiter("table_exists").wait(TableName=self.table_name)

    def tearDown(self):
        tables.delete_table(TableName=self.table_name)
        tables.get_waiter("table_not_exists").wait(TableName=self.table_name)

    def submit_payment(self, payment_id, amount):
        debit = {
            "TableName": self.table_name,
            "Key": PAYER_KEY,
            "UpdateExpression": "SET balance = balance - :amount",
            "ConditionExpression": "balance >= :amount",
            "ExpressionAttributeValues": {":amount": {"N": str(amount)}},
            "ReturnValuesOnConditionCheckFailure": "ALL_OLD",
        }
        insert = {"TableName": self.table_name, "Item": {"id": {"S": payment_id}}}
        tables.transact_write_items(ClientRequestToken=payment_id, TransactItems=[{"Put": insert}, {"Update": debit}])

    def test_writes_apply_once_and_errors_are_typed(self):
        account = {"TableName": self.table_name, "Item": PAYER_KEY, "ConditionExpression": "attribute_not_exists(id)"}
        tables.put_item(**account)
        with self.assertRaises(tables.exceptions.ConditionalCheckFailedException):
            tables.put_item(**account)
        tables.update_item(
            TableName=self.table_name,
            Key=PAYER_KEY,
            UpdateExpression="ADD balance :amount",
            ExpressionAttributeValues={":amount": {"N": "100"}},
        )
        self.submit_payment("p1", 25)
        self.submit_payment("p1", 25)
        with self.assertRaises(tables.exceptions.IdempotentParameterMismatchException):
            self.submit_payment("p1", 26)
        with self.assertRaises(tables.exceptions.TransactionCanceledException) as decline:
            self.submit_payment("p2", 500)
        reasons = decline.exception.response["CancellationReasons"]
        self.assertEqual([reason["Code"] for reason in reasons], ["None", "ConditionalCheckFailed"])
        self.assertEqual(reasons[1]["Item"]["balance"], {"N": "75"})

    def test_idempotency_key_protects_a_repeated_call(self):
        credit = {
            "TableName": self.table_name,
            "Key": PAYER_KEY,
            "UpdateExpression": "ADD balance :amount",
            "ExpressionAttributeValues": {":amount": {"N": "25"}},
        }
        for _ in range(2):
            tables.update_item(**credit, IdempotencyKey="refund-17")
        resource = session.resource("dynamodb", endpoint_url=ENDPOINT).Table(self.table_name)
        resource.meta.client.meta.events.register("before-parameter-build.dynamodb", take_idempotency_key)
        resource.meta.client.meta.events.register("before-call.dynamodb", set_idempotency_header)
        for _ in range(2):
            resource.update_item(Key={"id": "payer"}, AttributeUpdates={"balance": {"Action": "ADD", "Value": 1}}, IdempotencyKey="refund-18")
        self.assertEqual(tables.get_item(TableName=self.table_name, Key=PAYER_KEY)["Item"]["balance"], {"N": "26"})

    def test_partiql_payment_charges_once(self):
        for name in ("accounts", "payments"):
            tables.create_table(TableName=name, **TABLE_DEFINITION)
        tables.execute_statement(Statement="INSERT INTO accounts VALUE {'id': 'alice', 'balance': 100}")

        def submit_order():
            tables.execute_transaction(TransactStatements=[
                {"Statement": "INSERT INTO payments VALUE {'id': ?, 'amount': ?}",
                 "Parameters": [{"S": "order-17"}, {"N": "25"}]},
                {"Statement": "UPDATE accounts SET balance = balance - ? WHERE id = ? AND balance >= ?",
                 "Parameters": [{"N": "25"}, {"S": "alice"}, {"N": "25"}]},
            ])

        submit_order()
        with self.assertRaises(tables.exceptions.TransactionCanceledException) as repetition:
            submit_order()
        self.assertEqual(repetition.exception.response["CancellationReasons"][0]["Code"], "DuplicateItem")
        self.assertEqual(tables.execute_statement(Statement="SELECT balance FROM accounts")["Items"], [{"balance": {"N": "75"}}])

    def test_paginator_reads_index(self):
        items = [{"id": {"S": f"p{index}"}, "stage": {"S": "PENDING"}} for index in range(7)]
        tables.batch_write_item(RequestItems={self.table_name: [{"PutRequest": {"Item": item}} for item in items]})
        pages = tables.get_paginator("query").paginate(
            TableName=self.table_name,
            IndexName="by_stage",
            KeyConditionExpression="stage = :stage",
            ExpressionAttributeValues={":stage": {"S": "PENDING"}},
            Limit=3,
        )
        self.assertEqual([page["Items"] for page in pages], [items[:3], items[3:6], items[6:]])

    def test_every_type_reaches_item_and_stream(self):
        item = {
            "id": {"S": 'é😀"\n'},
            "number": {"N": "-1234567890123456789.0123456789012345678"},
            "binary": {"B": b"\x00\xff"},
            "nested": {"M": {"list": {"L": [{"NULL": True}, {"BOOL": False}, {"S": ""}]}}},
            "sets": {"L": [{"SS": ["a"]}, {"NS": ["1"]}, {"BS": [b"\x01"]}]},
        }
        tables.put_item(TableName=self.table_name, Item=item)
        self.assertEqual(tables.get_item(TableName=self.table_name, Key={"id": item["id"]})["Item"], item)
        (shard,) = streams.describe_stream(StreamArn=self.stream_arn)["StreamDescription"]["Shards"]
        start = streams.get_shard_iterator(StreamArn=self.stream_arn, ShardId=shard["ShardId"], ShardIteratorType="TRIM_HORIZON")
        (record,) = streams.get_records(ShardIterator=start["ShardIterator"])["Records"]
        self.assertEqual(record["dynamodb"]["NewImage"], item)
        self.assertAlmostEqual(record["dynamodb"]["ApproximateCreationDateTime"], datetime.now(timezone.utc), delta=timedelta(minutes=5))
