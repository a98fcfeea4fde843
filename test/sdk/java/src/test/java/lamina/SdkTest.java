package lamina;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static software.amazon.awssdk.services.dynamodb.model.AttributeValue.*;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.*;
import software.amazon.awssdk.services.dynamodb.streams.DynamoDbStreamsClient;

/** Tests the Java SDK with its default retry settings. */
class SdkTest {
  private static final Map<String, AttributeValue> PAYER_KEY = Map.of("id", fromS("payer"));

  private final DynamoDbClient tables = Fixtures.buildClient(DynamoDbClient.builder());
  private final DynamoDbStreamsClient streams = Fixtures.buildClient(DynamoDbStreamsClient.builder());

  private void submitPayment(String paymentId, int amount) {
    var insert = Put.builder().tableName("writes").item(Map.of("id", fromS(paymentId))).build();
    var debit = Update.builder()
        .tableName("writes")
        .key(PAYER_KEY)
        .updateExpression("SET balance = balance - :amount")
        .conditionExpression("balance >= :amount")
        .expressionAttributeValues(Map.of(":amount", fromN(Integer.toString(amount))))
        .returnValuesOnConditionCheckFailure("ALL_OLD")
        .build();
    tables.transactWriteItems(request -> request
        .clientRequestToken(paymentId)
        .transactItems(TransactWriteItem.builder().put(insert).build(), TransactWriteItem.builder().update(debit).build()));
  }

  @Test
  void writesApplyOnceAndErrorsAreTyped() {
    Fixtures.createTable(tables, "writes");
    var account = PutItemRequest.builder().tableName("writes").item(PAYER_KEY).conditionExpression("attribute_not_exists(id)").build();
    tables.putItem(account);
    assertThrows(ConditionalCheckFailedException.class, () -> tables.putItem(account));
    tables.updateItem(request -> request
        .tableName("writes")
        .key(PAYER_KEY)
        .updateExpression("ADD balance :amount")
        .expressionAttributeValues(Map.of(":amount", fromN("100"))));
    submitPayment("p1", 25);
    submitPayment("p1", 25);
    assertThrows(IdempotentParameterMismatchException.class, () -> submitPayment("p1", 26));
    var reasons = assertThrows(TransactionCanceledException.class, () -> submitPayment("p2", 500)).cancellationReasons();
    assertEquals(List.of("None", "ConditionalCheckFailed"), reasons.stream().map(CancellationReason::code).toList());
    assertEquals(fromN("75"), reasons.get(1).item().get("balance"));
  }

  @Test
  void idempotencyKeyProtectsARepeatedCall() {
    Fixtures.createTable(tables, "refunds");
    var credit = UpdateItemRequest.builder()
        .tableName("refunds")
        .key(PAYER_KEY)
        .updateExpression("ADD balance :amount")
        .expressionAttributeValues(Map.of(":amount", fromN("25")))
        .build();
    for (int attempt = 0; attempt < 2; attempt++) {
      tables.updateItem(credit.toBuilder()
          .overrideConfiguration(call -> call.putHeader("Idempotency-Key", "refund-17"))
          .build());
    }
    assertEquals(fromN("25"), tables.getItem(request -> request.tableName("refunds").key(PAYER_KEY)).item().get("balance"));
  }

  @Test
  void paginatorReadsIndex() {
    Fixtures.createTable(tables, "pages");
    var items = IntStream.range(0, 7).mapToObj(index -> Map.of("id", fromS("p" + index), "stage", fromS("PENDING"))).toList();
    var writes = items.stream().map(item -> WriteRequest.builder().putRequest(put -> put.item(item)).build()).toList();
    tables.batchWriteItem(request -> request.requestItems(Map.of("pages", writes)));
    var pages = tables.queryPaginator(request -> request
        .tableName("pages")
        .indexName("by_stage")
        .keyConditionExpression("stage = :stage")
        .expressionAttributeValues(Map.of(":stage", fromS("PENDING")))
        .limit(3));
    assertEquals(List.of(items.subList(0, 3), items.subList(3, 6), items.subList(6, 7)), pages.stream().map(QueryResponse::items).toList());
  }

  @Test
  void everyTypeReachesItemAndStream() {
    String streamArn = Fixtures.createTable(tables, "types").latestStreamArn();
    var bytes = SdkBytes.fromByteArray(new byte[] {0, -1});
    var item = Map.of(
        "id", fromS("é😀\"\n"),
        "number", fromN("-1234567890123456789.0123456789012345678"),
        "binary", fromB(bytes),
        "nested", fromM(Map.of("list", fromL(List.of(fromNul(true), fromBool(false), fromS(""))))),
        "sets", fromL(List.of(fromSs(List.of("a")), fromNs(List.of("1")), fromBs(List.of(bytes)))));
    tables.putItem(request -> request.tableName("types").item(item));
    assertEquals(item, tables.getItem(request -> request.tableName("types").key(Map.of("id", item.get("id")))).item());
    String shardId = streams.describeStream(request -> request.streamArn(streamArn)).streamDescription().shards().get(0).shardId();
    var start = streams.getShardIterator(request -> request.streamArn(streamArn).shardId(shardId).shardIteratorType("TRIM_HORIZON"));
    var records = streams.getRecords(request -> request.shardIterator(start.shardIterator())).records();
    assertEquals(List.of(item), records.stream().map(record -> record.dynamodb().newImage()).toList());
    assertTrue(Duration.between(records.get(0).dynamodb().approximateCreationDateTime(), Instant.now()).abs().toMinutes() < 5);
  }
}
