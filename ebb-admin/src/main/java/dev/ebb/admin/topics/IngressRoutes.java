package dev.ebb.admin.topics;

import dev.ebb.admin.http.QueryParameters;
import dev.ebb.admin.http.Request;
import dev.ebb.admin.http.Response;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.gateway.relay.JsonLines;
import dev.ebb.gateway.relay.RelayException;
import dev.ebb.gateway.relay.RelayMessage;
import dev.ebb.gateway.relay.TopicClient;
import dev.ebb.gateway.relay.TopicWriter;
import dev.ebb.worker.topic.ProducerBatch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;

/** Accepts JSON lines over HTTP. */
public final class IngressRoutes {
  public static final String CONTENT_TYPE = "application/x-ndjson";

  /** A partition lists 32 batches of a request, and so can tell a retry from another body. */
  static final int MAX_BODY_BYTES = 16 << 20;

  private static final int PRODUCER_ID_DIGITS = 16;

  private final TopicClient client;
  private final Semaphore bodyBytes = new Semaphore(4 * MAX_BODY_BYTES);

  IngressRoutes(TopicClient client) {
    this.client = client;
  }

  Response createProducer() {
    return Response.createJson(Map.of("producer", formatProducer(client.allocateProducerId())));
  }

  Response writeLines(Request request) throws IOException {
    String declaredLength = request.exchange().getRequestHeaders().getFirst("Content-Length");
    int reservedBytes =
        declaredLength == null
            ? MAX_BODY_BYTES
            : Math.clamp(Long.parseLong(declaredLength), 0, MAX_BODY_BYTES);
    if (!bodyBytes.tryAcquire(reservedBytes)) {
      // A client that is still sending would see a reset instead of the response.
      request.exchange().getRequestBody().transferTo(OutputStream.nullOutputStream());
      throw new RelayException(
          RelayException.Kind.OVERLOADED,
          "backpressure: too many bytes are in flight, so repeat the request");
    }
    try {
      return Response.createJson(
          Map.of("records", writeBody(request, request.readBody(CONTENT_TYPE, MAX_BODY_BYTES))));
    } finally {
      bodyBytes.release(reservedBytes);
    }
  }

  private int writeBody(Request request, byte[] body) {
    var query = new QueryParameters(request, Set.of("producer", "sequence", "key", "first_line"));
    RelayMessage.Topic topic = TopicRoutes.getInputTopic(client, request.pathSuffix());
    long firstLineNumber =
        query.find("first_line") == null ? 1 : query.getNumber("first_line", Long.MAX_VALUE / 2);
    var writer = new TopicWriter(client, topic, identifyRequest(query, topic.settings(), body));
    int recordCount =
        new JsonLines(query.find("key"), System.currentTimeMillis())
            .parseLines(body, firstLineNumber, writer::addRecord);
    writer.flush();
    return recordCount;
  }

  private TopicWriter.RequestId identifyRequest(
      QueryParameters query, TopicSettings settings, byte[] body) {
    if (query.find("producer") == null && query.find("sequence") == null) {
      if (!settings.allowsDuplicates()) {
        throw TopicRoutes.createInvalid(
            "a retry could duplicate these records: get a producer from POST /producers, and add"
                + " ?producer=ID&sequence=N with a higher N for each new body");
      }
      return new TopicWriter.RequestId(ProducerBatch.NO_PRODUCER_ID, 0, 0);
    }
    var crc = new CRC32C();
    crc.update(body);
    crc.update(Objects.requireNonNullElse(query.find("key"), "").getBytes(StandardCharsets.UTF_8));
    return new TopicWriter.RequestId(
        parseProducer(query.getRequired("producer")),
        (int) query.getNumber("sequence", Integer.MAX_VALUE),
        (crc.getValue() << Integer.SIZE) + body.length);
  }

  private long parseProducer(String text) {
    if (text.matches("[0-7][0-9a-f]{23}")) {
      long id = HexFormat.fromHexDigitsToLong(text, 0, PRODUCER_ID_DIGITS);
      // Release 0.1.0 used the cluster id as the salt, which a restore changes.
      if (formatProducer(id).equals(text)
          || formatProducer(id, client.getLayout().clusterId()).equals(text)) {
        return id;
      }
    }
    throw TopicRoutes.createInvalid("producer '" + text + "' is not from POST /producers");
  }

  /** The checksum catches an id that is made up, and that two clients might share. */
  private static String formatProducer(long id) {
    return formatProducer(id, /* salt= */ "");
  }

  private static String formatProducer(long id, String salt) {
    var crc = new CRC32C();
    crc.update((salt + id).getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().toHexDigits(id) + HexFormat.of().toHexDigits((int) crc.getValue());
  }
}
