package lamina;

import java.net.URI;
import java.util.Objects;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.client.builder.AwsClientBuilder;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.AttributeDefinition;
import software.amazon.awssdk.services.dynamodb.model.GlobalSecondaryIndex;
import software.amazon.awssdk.services.dynamodb.model.KeySchemaElement;
import software.amazon.awssdk.services.dynamodb.model.TableDescription;

final class Fixtures {
  private Fixtures() {}

  /** Builds a client of any service with static credentials and the endpoint from sdk_test.go. */
  static <B extends AwsClientBuilder<B, C>, C> C buildClient(B builder) {
    String endpoint = Objects.requireNonNull(System.getenv("AWS_ENDPOINT_URL"), "AWS_ENDPOINT_URL must be set");
    return builder
        .endpointOverride(URI.create(endpoint))
        .region(Region.US_EAST_1)
        .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("test", "test")))
        .build();
  }

  /** Creates a table with the key "id", the index "by_stage" and a stream. */
  static TableDescription createTable(DynamoDbClient tables, String tableName) {
    var index = GlobalSecondaryIndex.builder()
        .indexName("by_stage")
        .keySchema(defineKey("stage", "HASH"), defineKey("id", "RANGE"))
        .projection(projection -> projection.projectionType("ALL"))
        .build();
    tables.createTable(request -> request
        .tableName(tableName)
        .billingMode("PAY_PER_REQUEST")
        .attributeDefinitions(defineStringAttribute("id"), defineStringAttribute("stage"))
        .keySchema(defineKey("id", "HASH"))
        .globalSecondaryIndexes(index)
        .streamSpecification(stream -> stream.streamEnabled(true).streamViewType("NEW_AND_OLD_IMAGES")));
    return tables.waiter().waitUntilTableExists(request -> request.tableName(tableName)).matched().response().orElseThrow().table();
  }

  private static KeySchemaElement defineKey(String name, String keyType) {
    return KeySchemaElement.builder().attributeName(name).keyType(keyType).build();
  }

  private static AttributeDefinition defineStringAttribute(String name) {
    return AttributeDefinition.builder().attributeName(name).attributeType("S").build();
  }
}
