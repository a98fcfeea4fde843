// Tests the JavaScript SDK with its default retry settings. sdk_test.go sets the environment.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import {
  ConditionalCheckFailedException,
  DynamoDB,
  IdempotentParameterMismatchException,
  TransactionCanceledException,
  UpdateItemCommand,
  paginateQuery,
  waitUntilTableExists,
} from "@aws-sdk/client-dynamodb";
import { DynamoDBStreams } from "@aws-sdk/client-dynamodb-streams";

const endpoint = process.env.AWS_ENDPOINT_URL;
assert.ok(endpoint, "AWS_ENDPOINT_URL must be set");
const config = { endpoint, region: "us-east-1", credentials: { accessKeyId: "test", secretAccessKey: "test" } };
const tables = new DynamoDB(config);
const streams = new DynamoDBStreams(config);
const tableDefinition = JSON.parse(readFileSync(new URL("../payments-table.json", import.meta.url), "utf8"));

async function createTable(TableName) {
  const { TableDescription } = await tables.createTable({ TableName, ...tableDefinition });
  await waitUntilTableExists({ client: tables, maxWaitTime: 60 }, { TableName });
  return TableDescription;
}

test("writes apply once and errors are typed", async () => {
  const { TableName } = await createTable("writes");
  const Key = { id: { S: "payer" } };
  const submitPayment = (paymentId, amount) =>
    tables.transactWriteItems({
      ClientRequestToken: paymentId,
      TransactItems: [
        { Put: { TableName, Item: { id: { S: paymentId } } } },
        {
          Update: {
            TableName,
            Key,
            UpdateExpression: "SET balance = balance - :amount",
            ConditionExpression: "balance >= :amount",
            ExpressionAttributeValues: { ":amount": { N: String(amount) } },
            ReturnValuesOnConditionCheckFailure: "ALL_OLD",
          },
        },
      ],
    });

  const account = { TableName, Item: Key, ConditionExpression: "attribute_not_exists(id)" };
  await tables.putItem(account);
  await assert.rejects(tables.putItem(account), ConditionalCheckFailedException);
  await tables.updateItem({ TableName, Key, UpdateExpression: "ADD balance :amount", ExpressionAttributeValues: { ":amount": { N: "100" } } });
  await submitPayment("p1", 25);
  await submitPayment("p1", 25);
  await assert.rejects(submitPayment("p1", 26), IdempotentParameterMismatchException);
  await assert.rejects(submitPayment("p2", 500), (error) => {
    assert.deepEqual(error.CancellationReasons.map((reason) => reason.Code), ["None", "ConditionalCheckFailed"]);
    assert.deepEqual(error.CancellationReasons[1].Item.balance, { N: "75" });
    return error instanceof TransactionCanceledException;
  });
});

function sendWithIdempotencyKey(client, command, key) {
  const setHeader = (next) => (args) => {
    args.request.headers["idempotency-key"] = key;
    return next(args);
  };
  command.middlewareStack.add(setHeader, { step: "build" });
  // Without the second argument, a client with cacheMiddleware would reuse its first command's key.
  return client.send(command, {});
}

test("Idempotency-Key protects a repeated call", async () => {
  const { TableName } = await createTable("refunds");
  const Key = { id: { S: "payer" } };
  const credit = { TableName, Key, UpdateExpression: "ADD balance :amount", ExpressionAttributeValues: { ":amount": { N: "25" } } };
  for (let attempt = 0; attempt < 2; attempt++) {
    await sendWithIdempotencyKey(tables, new UpdateItemCommand(credit), "refund-17");
  }
  assert.deepEqual((await tables.getItem({ TableName, Key })).Item.balance, { N: "25" });
});

for (const cacheMiddleware of [false, true]) {
  test(`Idempotency-Key protects a repeated call, with cacheMiddleware ${cacheMiddleware}`, async () => {
    const tables = new DynamoDB({ ...config, cacheMiddleware });
    const { TableName } = await createTable(`refunds-${cacheMiddleware}`);
    const Key = { id: { S: "payer" } };
    const credit = { TableName, Key, UpdateExpression: "ADD balance :amount", ExpressionAttributeValues: { ":amount": { N: "25" } } };
    for (const refund of [1, 1, 2]) {
      await sendWithIdempotencyKey(tables, new UpdateItemCommand(credit), `${TableName}-${refund}`);
    }
    assert.deepEqual((await tables.getItem({ TableName, Key })).Item.balance, { N: "50" });
  });
}

test("the paginator reads an index", async () => {
  const { TableName } = await createTable("pages");
  const items = Array.from({ length: 7 }, (_, index) => ({ id: { S: `p${index}` }, stage: { S: "PENDING" } }));
  await tables.batchWriteItem({ RequestItems: { [TableName]: items.map((Item) => ({ PutRequest: { Item } })) } });
  const query = { TableName, IndexName: "by_stage", KeyConditionExpression: "stage = :stage", ExpressionAttributeValues: { ":stage": { S: "PENDING" } } };
  const pages = [];
  for await (const page of paginateQuery({ client: tables, pageSize: 3 }, query)) {
    pages.push(page.Items);
  }
  assert.deepEqual(pages, [items.slice(0, 3), items.slice(3, 6), items.slice(6)]);
});

test("every type reaches the item and the stream", async () => {
  const { TableName, LatestStreamArn: StreamArn } = await createTable("types");
  const Item = {
    id: { S: 'é😀"\n' },
    number: { N: "-1234567890123456789.0123456789012345678" },
    binary: { B: Uint8Array.of(0, 255) },
    nested: { M: { list: { L: [{ NULL: true }, { BOOL: false }, { S: "" }] } } },
    sets: { L: [{ SS: ["a"] }, { NS: ["1"] }, { BS: [Uint8Array.of(1)] }] },
  };
  await tables.putItem({ TableName, Item });
  assert.deepEqual((await tables.getItem({ TableName, Key: { id: Item.id } })).Item, Item);
  const [{ ShardId }] = (await streams.describeStream({ StreamArn })).StreamDescription.Shards;
  const { ShardIterator } = await streams.getShardIterator({ StreamArn, ShardId, ShardIteratorType: "TRIM_HORIZON" });
  const { Records } = await streams.getRecords({ ShardIterator });
  assert.deepEqual(Records.map((record) => record.dynamodb.NewImage), [Item]);
  assert.ok(Math.abs(Date.now() - Records[0].dynamodb.ApproximateCreationDateTime) < 300_000);
});
