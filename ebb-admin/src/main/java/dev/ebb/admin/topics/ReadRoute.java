package dev.ebb.admin.topics;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ebb.admin.http.Request;
import dev.ebb.admin.http.Response;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.gateway.rpc.RpcException;
import dev.ebb.gateway.rpc.RpcMessage;
import dev.ebb.gateway.rpc.TopicClient;
import dev.ebb.gateway.rpc.TopicReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves the records of output topics as JSON. */
public final class ReadRoute {
  private static final int MAX_CONCURRENT_READS = 8;

  /** The size of all pages that are being sent. It exceeds that of the largest record. */
  private static final int MAX_UNSENT_BYTES = 48 << 20;

  private static final Duration SEND_WAIT_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Where to read: at {@code offsets}, which an earlier response of the cluster {@code clusterId}
   * gave, or else at either end.
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record ReadRequest(
      @Nullable List<@Nullable Long> offsets,
      @Nullable Boolean fromBeginning,
      @Nullable String clusterId) {}

  public record ReadResponse(
      List<RecordView> records,
      List<Long> offsets,
      boolean atEnd,
      boolean skippedDeleted,
      String clusterId) {}

  /** A record. If its key or its value is not UTF-8, both are in Base64. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record RecordView(
      int partition,
      long offset,
      long timestampMs,
      @Nullable String key,
      @Nullable String value,
      List<HeaderView> headers,
      @Nullable Boolean base64) {
    public Message toMessage() {
      return new Message(
          parseBytes(key, base64 == null),
          parseBytes(value, base64 == null),
          headers.stream()
              .map(
                  header ->
                      new Message.Header(
                          header.name, parseBytes(header.value, header.base64 == null)))
              .toList(),
          timestampMs);
    }
  }

  /** A header. Its value is in Base64 if it is not UTF-8. */
  public record HeaderView(
      String name,
      @Nullable String value,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean base64) {}

  private final TopicClient client;
  private final Semaphore reads = new Semaphore(MAX_CONCURRENT_READS, true);
  private final Semaphore unsentBytes = new Semaphore(MAX_UNSENT_BYTES, true);

  ReadRoute(TopicClient client) {
    this.client = client;
  }

  Response readRecords(Request request) throws IOException {
    ReadRequest body = TopicRoutes.parseBody(request, ReadRequest.class);
    RpcMessage.Topic topic = client.getTopic(request.pathSuffix());
    String clusterId = client.getLayout().clusterId();
    if (body.clusterId() != null && !body.clusterId().equals(clusterId)) {
      throw new RpcException(
          RpcException.Kind.CONFLICT,
          ("cluster %s has replaced cluster %s, as after a restore, and the offsets do not apply"
                  + " to it: read from the beginning or the end")
              .formatted(clusterId, body.clusterId()));
    }
    if (topic.isInput()) {
      throw TopicRoutes.createInvalid(
          "topic '" + topic.getName() + "' is an input of the pipeline, and is write-only");
    }
    var reader = new TopicReader(client, topic, parseOffsets(body, topic));
    reads.acquireUninterruptibly();
    try {
      return createResponse(reader.readPage(), clusterId);
    } finally {
      reads.release();
    }
  }

  private Response createResponse(TopicReader.Page page, String clusterId) throws IOException {
    int sizeBytes = (int) Math.min(page.sizeBytes(), MAX_UNSENT_BYTES);
    try {
      if (!unsentBytes.tryAcquire(sizeBytes, SEND_WAIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
        throw new RpcException(
            RpcException.Kind.OVERLOADED,
            "backpressure: other readers have yet to receive their pages, so repeat the request");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the read was interrupted");
    }
    return Response.createStreamedJson(
        new ReadResponse(
            page.records().stream().map(ReadRoute::describeRecord).toList(),
            page.nextOffsets(),
            page.isAtEnd(),
            page.hasSkippedRecords(),
            clusterId),
        () -> unsentBytes.release(sizeBytes));
  }

  private static List<Long> parseOffsets(ReadRequest body, RpcMessage.Topic topic) {
    int partitionCount = topic.partitions().size();
    if (body.offsets() == null) {
      return Collections.nCopies(
          partitionCount,
          Boolean.TRUE.equals(body.fromBeginning())
              ? TopicReader.EARLIEST_OFFSET
              : TopicReader.LATEST_OFFSET);
    }
    var offsets = new ArrayList<Long>();
    for (Long offset : body.offsets()) {
      if (offset == null || offset < TopicReader.EARLIEST_OFFSET) {
        throw TopicRoutes.createInvalid("offsets must not contain " + offset);
      }
      offsets.add(offset);
    }
    // A deploy that adds a chain adds its partitions, and this node may learn of that last.
    if (topic.getName().equals(Pipeline.DEAD_LETTER_TOPIC) && !offsets.isEmpty()) {
      if (offsets.size() > partitionCount && body.clusterId() != null) {
        throw new RpcException(
            RpcException.Kind.UNAVAILABLE, "a deploy is adding partitions: repeat the request");
      }
      offsets.addAll(Collections.nCopies(Math.max(0, partitionCount - offsets.size()), 0L));
    }
    if (offsets.size() != partitionCount) {
      throw TopicRoutes.createInvalid(
          "offsets must have an offset for each of the " + partitionCount + " partitions");
    }
    return offsets;
  }

  private static RecordView describeRecord(TopicReader.TopicRecord record) {
    Message message = record.message();
    boolean isText = isUtf8(message.key()) && isUtf8(message.value());
    return new RecordView(
        record.partition(),
        record.offset(),
        message.timestampMs(),
        formatBytes(message.key(), isText),
        formatBytes(message.value(), isText),
        message.headers().stream()
            .map(header -> describeHeader(header.name(), header.value()))
            .toList(),
        isText ? null : true);
  }

  private static HeaderView describeHeader(String name, @Nullable Bytes value) {
    boolean isText = isUtf8(value);
    return new HeaderView(name, formatBytes(value, isText), isText ? null : true);
  }

  private static boolean isUtf8(@Nullable Bytes bytes) {
    return bytes == null || Bytes.encodeUtf8(bytes.decodeUtf8()).equals(bytes);
  }

  private static @Nullable Bytes parseBytes(@Nullable String text, boolean isText) {
    if (text == null) {
      return null;
    }
    return isText ? Bytes.encodeUtf8(text) : Bytes.wrap(Base64.getDecoder().decode(text));
  }

  private static @Nullable String formatBytes(@Nullable Bytes bytes, boolean isText) {
    if (bytes == null) {
      return null;
    }
    return isText ? bytes.decodeUtf8() : Base64.getEncoder().encodeToString(bytes.toByteArray());
  }
}
