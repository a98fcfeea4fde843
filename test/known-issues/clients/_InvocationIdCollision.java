import java.io.ByteArrayInputStream;
import java.net.URI;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.*;
import software.amazon.awssdk.core.internal.http.pipeline.stages.ApplyTransactionIdStage;
import software.amazon.awssdk.http.*;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.*;

/** Arguments: endpoint, "stage" or "client", and "collision" or "control". Prints the number of ids drawn and the two results. */
class InvocationIdCollision {
  static final String HEADER = "amz-sdk-invocation-id";
  static final int SLOT_COUNT = 1 << 26, MAX_ID_COUNT = 60_000_000;
  static final UpdateItemRequest INCREMENT = UpdateItemRequest.builder().tableName("counters").key(Map.of("pk", AttributeValue.fromS("fees")))
      .updateExpression("ADD balance :one").expressionAttributeValues(Map.of(":one", AttributeValue.fromN("1"))).returnValues("UPDATED_NEW").build();
  static final ThreadLocal<String> lastId = new ThreadLocal<>();

  /** Runs the SDK's id generator as its pipeline does: a new stage for each call. */
  static String generateId() {
    try {
      return new ApplyTransactionIdStage().execute(SdkHttpFullRequest.builder(), null).firstMatchingHeader(HEADER).get();
    } catch (Exception error) {
      throw new RuntimeException(error);
    }
  }

  /** Returns the id of a whole updateItem call, which a stub transport answers. */
  static Supplier<String> createClientIdSource() {
    SdkHttpClient stub = new SdkHttpClient() {
      public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        lastId.set(request.httpRequest().firstMatchingHeader(HEADER).get());
        return new ExecutableHttpRequest() {
          public HttpExecuteResponse call() {
            return HttpExecuteResponse.builder().response(SdkHttpResponse.builder().statusCode(200).build())
                .responseBody(AbortableInputStream.create(new ByteArrayInputStream("{}".getBytes()))).build();
          }

          public void abort() {}
        };
      }

      public void close() {}
    };
    DynamoDbClient client = DynamoDbClient.builder().endpointOverride(URI.create("http://127.0.0.1:1")).region(Region.US_EAST_1)
        .credentialsProvider(AnonymousCredentialsProvider.create()).httpClient(stub).build();
    return () -> {
      client.updateItem(INCREMENT);
      return lastId.get();
    };
  }

  /** The first 64 bits of an id determine the generator's 48-bit state, and so the whole id. */
  static String findRepeatedId(Supplier<String> idSource) throws InterruptedException {
    var slots = new AtomicLongArray(SLOT_COUNT);
    var idCount = new AtomicInteger();
    var repeatedId = new AtomicReference<String>();
    Runnable search = () -> {
      while (repeatedId.get() == null && idCount.incrementAndGet() < MAX_ID_COUNT) {
        String id = idSource.get();
        long prefix = UUID.fromString(id).getMostSignificantBits();
        for (int index = (int) (prefix >>> 38); !slots.compareAndSet(index, 0, prefix); index = (index + 1) % SLOT_COUNT) {
          if (slots.get(index) == prefix) {
            repeatedId.set(id);
            break;
          }
        }
      }
    };
    var threads = List.of(new Thread(search), new Thread(search), new Thread(search));
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
    System.out.println(idCount.get());
    return Objects.requireNonNull(repeatedId.get(), "no collision within MAX_ID_COUNT ids");
  }

  public static void main(String[] arguments) throws Exception {
    List<String> ids;
    if (arguments[2].equals("control")) {
      System.out.println(2);
      ids = List.of(generateId(), generateId());
    } else {
      ids = Collections.nCopies(2, findRepeatedId(arguments[1].equals("client") ? createClientIdSource() : InvocationIdCollision::generateId));
    }
    SdkHttpClient transport = software.amazon.awssdk.http.apache5.Apache5HttpClient.create();
    SdkHttpClient idReplacingTransport = new SdkHttpClient() {
      public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return transport.prepareRequest(HttpExecuteRequest.builder().contentStreamProvider(request.contentStreamProvider().get())
            .request(request.httpRequest().toBuilder().putHeader(HEADER, lastId.get()).build()).build());
      }

      public void close() {}
    };
    DynamoDbClient client = DynamoDbClient.builder().endpointOverride(URI.create(arguments[0])).region(Region.US_EAST_1).httpClient(idReplacingTransport)
        .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("local", "local-secret-0123456789"))).build();
    for (String id : ids) {
      lastId.set(id);
      System.out.println(client.updateItem(INCREMENT).attributes().get("balance").n());
      Thread.sleep(3000); // Independent calls have different dates.
    }
  }
}
