package lamina;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static software.amazon.awssdk.services.dynamodb.model.AttributeValue.fromN;
import static software.amazon.awssdk.services.dynamodb.model.AttributeValue.fromS;

import com.amazonaws.services.dynamodbv2.streamsadapter.AmazonDynamoDBStreamsAdapterClient;
import com.amazonaws.services.dynamodbv2.streamsadapter.StreamsSchedulerFactory;
import com.amazonaws.services.dynamodbv2.streamsadapter.model.DynamoDBStreamsProcessRecordsInput;
import com.amazonaws.services.dynamodbv2.streamsadapter.polling.DynamoDBStreamsPollingConfig;
import com.amazonaws.services.dynamodbv2.streamsadapter.processor.DynamoDBStreamsShardRecordProcessor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.cloudwatch.CloudWatchAsyncClient;
import software.amazon.awssdk.services.dynamodb.DynamoDbAsyncClient;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.streams.DynamoDbStreamsClient;
import software.amazon.kinesis.common.ConfigsBuilder;
import software.amazon.kinesis.common.InitialPositionInStream;
import software.amazon.kinesis.common.InitialPositionInStreamExtended;
import software.amazon.kinesis.coordinator.Scheduler;
import software.amazon.kinesis.exceptions.InvalidStateException;
import software.amazon.kinesis.exceptions.ShutdownException;
import software.amazon.kinesis.lifecycle.events.InitializationInput;
import software.amazon.kinesis.lifecycle.events.LeaseLostInput;
import software.amazon.kinesis.lifecycle.events.ShardEndedInput;
import software.amazon.kinesis.lifecycle.events.ShutdownRequestedInput;
import software.amazon.kinesis.metrics.MetricsLevel;
import software.amazon.kinesis.metrics.NullMetricsFactory;
import software.amazon.kinesis.processor.RecordProcessorCheckpointer;

/** Tests the Kinesis Client Library's streams adapter, with its lease table on the same server. */
class KinesisAdapterTest {
  private static final String TABLE_NAME = "counters";
  private static final String APPLICATION_NAME = "consumer";
  private static final int ITEM_COUNT = 10;

  private record Change(String shardId, String itemId, String revision) {}

  private final DynamoDbClient tables = Fixtures.buildClient(DynamoDbClient.builder());
  private final Map<String, List<String>> writtenRevisions = new HashMap<>();
  private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
  private final Queue<Exception> checkpointErrors = new ConcurrentLinkedQueue<>();

  @Test
  @Timeout(300)
  void deliversEveryRecordInOrderAcrossRollovers() throws Exception {
    Scheduler scheduler = createScheduler(Fixtures.createTable(tables, TABLE_NAME).latestStreamArn());
    new Thread(scheduler).start();
    try {
      while (changes.stream().map(Change::shardId).distinct().count() < 3) {
        updateEachItem();
        Thread.sleep(100);
      }
      int writeCount = writtenRevisions.values().stream().mapToInt(List::size).sum();
      while (changes.stream().distinct().count() < writeCount) {
        Thread.sleep(100);
      }
    } finally {
      System.out.printf("received %d records from %d shards%n", changes.size(), changes.stream().map(Change::shardId).distinct().count());
      // startGracefulShutdown() does not complete while a shard is waiting for its parent.
      scheduler.shutdown();
    }
    assertEquals(writtenRevisions, changes.stream().collect(Collectors.groupingBy(Change::itemId, Collectors.mapping(Change::revision, Collectors.toList()))));
    assertEquals(List.of(), List.copyOf(checkpointErrors));
    var leases = tables.scan(request -> request.tableName(APPLICATION_NAME)).items();
    assertTrue(leases.stream().anyMatch(lease -> lease.containsKey("parentShardId")), "no lease has a parent: " + leases);
  }

  private void updateEachItem() {
    for (int index = 0; index < ITEM_COUNT; index++) {
      String itemId = "item-" + index;
      var response = tables.updateItem(request -> request
          .tableName(TABLE_NAME)
          .key(Map.of("id", fromS(itemId)))
          .updateExpression("ADD revision :one")
          .expressionAttributeValues(Map.of(":one", fromN("1")))
          .returnValues("UPDATED_NEW"));
      writtenRevisions.computeIfAbsent(itemId, key -> new ArrayList<>()).add(response.attributes().get("revision").n());
    }
  }

  private Scheduler createScheduler(String streamArn) {
    // The adapter's other constructor builds a streams client for AWS.
    DynamoDbStreamsClient streams = Fixtures.buildClient(DynamoDbStreamsClient.builder());
    var adapter = new AmazonDynamoDBStreamsAdapterClient(streams, Region.US_EAST_1);
    var tracker = StreamsSchedulerFactory.createSingleStreamTracker(
        streamArn, InitialPositionInStreamExtended.newInitialPosition(InitialPositionInStream.TRIM_HORIZON));
    DynamoDbAsyncClient leaseClient = Fixtures.buildClient(DynamoDbAsyncClient.builder());
    CloudWatchAsyncClient unusedMetricsClient = Fixtures.buildClient(CloudWatchAsyncClient.builder());
    var configs = new ConfigsBuilder(tracker, APPLICATION_NAME, adapter, leaseClient, unusedMetricsClient, "worker", RecordingProcessor::new);

    // Each call of leaseManagementConfig() returns a new object, so this one must be passed on.
    var leaseConfig = configs.leaseManagementConfig().failoverTimeMillis(3000).leaseAssignmentIntervalMillis(1000L);
    // Worker metrics query the EC2 metadata address, even with AWS_EC2_METADATA_DISABLED.
    leaseConfig.workerUtilizationAwareAssignmentConfig().disableWorkerMetrics(true).workerMetricsReporterFreqInMillis(5000);
    return StreamsSchedulerFactory.createScheduler(
        configs.checkpointConfig(),
        configs.coordinatorConfig().parentShardPollIntervalMillis(500),
        leaseConfig,
        configs.lifecycleConfig(),
        configs.metricsConfig().metricsLevel(MetricsLevel.NONE).metricsFactory(new NullMetricsFactory()),
        configs.processorConfig(),
        configs.retrievalConfig().retrievalSpecificConfig(new DynamoDBStreamsPollingConfig(adapter)),
        adapter);
  }

  private final class RecordingProcessor implements DynamoDBStreamsShardRecordProcessor {
    private String shardId;

    @Override
    public void initialize(InitializationInput input) {
      shardId = input.shardId();
    }

    @Override
    public void processRecords(DynamoDBStreamsProcessRecordsInput input) {
      for (var record : input.records()) {
        var image = record.getRecord().dynamodb().newImage();
        changes.add(new Change(shardId, image.get("id").s(), image.get("revision").n()));
      }
      saveCheckpoint(input.checkpointer());
    }

    @Override
    public void shardEnded(ShardEndedInput input) {
      saveCheckpoint(input.checkpointer());
    }

    @Override
    public void leaseLost(LeaseLostInput input) {}

    @Override
    public void shutdownRequested(ShutdownRequestedInput input) {}

    private void saveCheckpoint(RecordProcessorCheckpointer checkpointer) {
      try {
        checkpointer.checkpoint();
      } catch (InvalidStateException | ShutdownException | RuntimeException error) {
        checkpointErrors.add(error); // The library would only log it.
      }
    }
  }
}
