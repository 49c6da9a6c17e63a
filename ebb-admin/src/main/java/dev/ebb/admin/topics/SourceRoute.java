package dev.ebb.admin.topics;

import dev.ebb.admin.http.QueryParameters;
import dev.ebb.admin.http.Request;
import dev.ebb.admin.http.Response;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.gateway.rpc.RpcMessage;
import dev.ebb.gateway.rpc.SourceWriter;
import dev.ebb.gateway.rpc.TopicClient;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the records of {@code ebb connect source}, and the commands that an operator sends to
 * tasks. {@link #BATCH_CODEC} encodes the records.
 */
public final class SourceRoute {
  public static final String CONTENT_TYPE = "application/vnd.ebb.records.v2";
  public static final Codec<List<Message>> BATCH_CODEC = Codecs.ofList(Message.CODEC);
  public static final int MAX_CONCURRENT_REQUESTS = 16;
  public static final int MAX_HEARTBEAT_COUNT = 1000;

  private static final int MAX_ELEMENT_COUNT = 250_000;
  private static final int MAX_NAME_LENGTH = 249;
  private static final Set<String> PARAMETER_NAMES =
      Set.of(
          "source",
          "name",
          "partition",
          "start",
          "end",
          "caught_up",
          "lag",
          "location",
          "checksum");

  /** An upstream partition, as the status lists it among a source's stopped ones. */
  public record Retirement(long id, int partition) {}

  /** A value that a connector keeps in the cluster, as the offset of a source in partition 0. */
  public record StoredOffset(String source, long offset) {
    public StoredOffset {
      Objects.requireNonNull(source, "source is missing");
      if (offset < 0) {
        throw new IllegalArgumentException("offset must not be negative, but is " + offset);
      }
    }
  }

  /** An input topic for whose first record no window must wait. */
  public record IdleInput(String topic) {
    public IdleInput {
      Objects.requireNonNull(topic, "topic is missing");
    }
  }

  /** A batch without records. Its fields are the query parameters of one that has records. */
  public record Heartbeat(
      String source,
      String name,
      int partition,
      long start,
      long end,
      long caughtUp,
      long lag,
      SourceWriter.@Nullable RecordTag lastRecord) {
    public Heartbeat(
        String source,
        String name,
        int partition,
        long start,
        long end,
        long caughtUp,
        long lag,
        SourceWriter.@Nullable RecordTag lastRecord) {
      this.source = source;
      this.name = name;
      this.partition = partition;
      this.start = start;
      this.end = end;
      this.caughtUp = caughtUp;
      this.lag = lag;
      this.lastRecord = lastRecord;
      Objects.requireNonNull(source, "source is missing");
      if (name.length() > MAX_NAME_LENGTH
          || LongStream.of(partition, start, end, caughtUp, lag).anyMatch(number -> number < 0)) {
        throw new IllegalArgumentException(
            "a heartbeat needs numbers from 0, and a name of up to "
                + MAX_NAME_LENGTH
                + " characters");
      }
    }
  }

  private final TopicClient client;
  private final Semaphore requests = new Semaphore(MAX_CONCURRENT_REQUESTS, true);

  SourceRoute(TopicClient client) {
    this.client = client;
  }

  Response appendRecords(Request request) throws IOException {
    requests.acquireUninterruptibly();
    try {
      List<Message> messages =
          decodeBatch(request.readBody(CONTENT_TYPE, SourceWriter.MAX_BATCH_BYTES));
      var query = new QueryParameters(request, PARAMETER_NAMES);
      RpcMessage.Topic topic = TopicRoutes.getInputTopic(client, request.pathSuffix());
      boolean isQuery = query.find("end") == null;
      String name = isQuery ? "" : query.getRequired("name");
      if (name.length() > MAX_NAME_LENGTH) {
        throw TopicRoutes.createInvalid("name has more than " + MAX_NAME_LENGTH + " characters");
      }
      int partition = (int) query.getNumber("partition", Integer.MAX_VALUE);
      var writer = new SourceWriter(client, topic, query.getRequired("source"), name, partition);
      if (isQuery) {
        return Response.createJson(writer.readStoredPosition());
      }
      SourceWriter.RecordTag lastRecord =
          query.find("location") == null
              ? null
              : new SourceWriter.RecordTag(
                  query.getNumber("location", Long.MAX_VALUE),
                  (int) query.getNumber("checksum", Integer.MAX_VALUE));
      long offset =
          writer.appendRecords(
              query.getNumber("start", Long.MAX_VALUE),
              new SourceWriter.Position(query.getNumber("end", Long.MAX_VALUE), lastRecord),
              messages,
              query.getNumber("caught_up", Long.MAX_VALUE),
              query.getNumber("lag", Long.MAX_VALUE));
      return Response.createJson(Map.of("offset", offset));
    } finally {
      requests.release();
    }
  }

  /** Each heartbeat waits for its task's log, so all of a request wait at once. */
  Response appendHeartbeats(Request request) throws IOException {
    List<Heartbeat> heartbeats = Arrays.asList(TopicRoutes.parseBody(request, Heartbeat[].class));
    if (heartbeats.size() > MAX_HEARTBEAT_COUNT || heartbeats.contains(null)) {
      throw TopicRoutes.createInvalid(
          "the body must have up to " + MAX_HEARTBEAT_COUNT + " heartbeats");
    }
    RpcMessage.Topic topic = TopicRoutes.getInputTopic(client, request.pathSuffix());
    List<Long> offsets =
        heartbeats.stream()
            .gather(
                Gatherers.mapConcurrent(MAX_HEARTBEAT_COUNT, each -> appendHeartbeat(topic, each)))
            .toList();
    return Response.createJson(Map.of("offsets", offsets, "time_ms", client.getWallTimeMs()));
  }

  private long appendHeartbeat(RpcMessage.Topic topic, Heartbeat heartbeat) {
    return new SourceWriter(client, topic, heartbeat.source, heartbeat.name, heartbeat.partition)
        .appendRecords(
            heartbeat.start,
            new SourceWriter.Position(heartbeat.end, heartbeat.lastRecord),
            List.of(),
            heartbeat.caughtUp,
            heartbeat.lag);
  }

  Response storeOffset(Request request) throws IOException {
    StoredOffset stored = TopicRoutes.parseBody(request, StoredOffset.class);
    RpcMessage.Topic topic = TopicRoutes.getInputTopic(client, request.pathSuffix());
    new SourceWriter(client, topic, stored.source, "", 0).storeOffset(stored.offset);
    return Response.createJson(stored);
  }

  Response declareIdle(Request request) throws IOException {
    IdleInput input = TopicRoutes.parseBody(request, IdleInput.class);
    SourceWriter.declareIdle(client, TopicRoutes.getInputTopic(client, input.topic));
    return Response.createJson(input);
  }

  Response retireSource(Request request) throws IOException {
    Retirement source = TopicRoutes.parseBody(request, Retirement.class);
    if (source.partition < 0) {
      throw TopicRoutes.createInvalid("partition must not be negative, but is " + source.partition);
    }
    SourceWriter.retireSource(
        client,
        TopicRoutes.getInputTopic(client, request.pathSuffix()),
        source.id,
        source.partition);
    return Response.createJson(source);
  }

  static List<Message> decodeBatch(byte[] body) {
    try {
      return BATCH_CODEC.decode(new Decoder(Bytes.wrap(body), MAX_ELEMENT_COUNT));
    } catch (DecodingException e) {
      throw TopicRoutes.createInvalid("the body is malformed: " + e.getMessage());
    }
  }
}
