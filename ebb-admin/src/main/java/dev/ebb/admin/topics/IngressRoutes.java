package dev.ebb.admin.topics;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.http.QueryParameters;
import dev.ebb.admin.http.Request;
import dev.ebb.admin.http.Response;
import dev.ebb.admin.http.Route;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.gateway.rpc.JsonLines;
import dev.ebb.gateway.rpc.RestoredProducers;
import dev.ebb.gateway.rpc.RpcException;
import dev.ebb.gateway.rpc.RpcMessage;
import dev.ebb.gateway.rpc.TopicClient;
import dev.ebb.gateway.rpc.TopicWriter;
import dev.ebb.worker.forwarding.ForwarderServer;
import dev.ebb.worker.topic.ProducerBatch;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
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

  private static final Set<String> PARAMETER_NAMES =
      Set.of("producer", "sequence", "key", "first_line");

  private final TopicClient client;
  private final ForwarderServer forwarderServer;
  private final RestoredProducers restoredProducers;
  private final Semaphore bodyBytes = new Semaphore(4 * MAX_BODY_BYTES);
  private final LineBudget lineBudget = new LineBudget();

  IngressRoutes(TopicClient client, ForwarderServer forwarderServer) {
    this.forwarderServer = forwarderServer;
    this.client = client;
    restoredProducers = new RestoredProducers(client);
  }

  Response createProducer() {
    long id = client.allocateProducerId();
    return Response.createJson(
        Map.of("producer", ProducerToken.formatToken(id, client.getLayout().clusterId())));
  }

  /** Shows the owners how long a write takes, and whether any layer of this node refuses it. */
  Response trackRequest(Request request, Route.Handler next) throws IOException {
    var query = new QueryParameters(request, PARAMETER_NAMES);
    ForwarderServer.Request forwarded =
        forwarderServer.startRequest(
            TopicWriter.RequestId.toSenderId(
                ProducerToken.peekId(query.find("producer")), hashConnection(request)));
    boolean isRefused = false;
    try {
      Response response = next.handle(request);
      isRefused =
          response.statusCode() == TopicRoutes.HTTP_TOO_MANY_REQUESTS
              || response.statusCode() == HttpURLConnection.HTTP_UNAVAILABLE;
      return response;
    } finally {
      forwarded.finish(isRefused);
    }
  }

  Response writeLines(Request request) throws IOException {
    var query = new QueryParameters(request, PARAMETER_NAMES);
    String declaredLength = request.getHeader("Content-Length");
    int reservedBytes =
        declaredLength.isEmpty()
            ? MAX_BODY_BYTES
            : Math.clamp(Long.parseLong(declaredLength), 0, MAX_BODY_BYTES);
    if (!bodyBytes.tryAcquire(reservedBytes)) {
      throw new RpcException(
          RpcException.Kind.OVERLOADED,
          "backpressure: too many bytes are in flight, so repeat the request");
    }
    try {
      byte[] body =
          request.readBody(
              isSingleValue(request) ? Json.CONTENT_TYPE : CONTENT_TYPE, MAX_BODY_BYTES);
      return Response.createJson(
          Map.of("records", lineBudget.runReserved(body, () -> writeBody(request, query, body))));
    } finally {
      bodyBytes.release(reservedBytes);
    }
  }

  private int writeBody(Request request, QueryParameters query, byte[] body) {
    RpcMessage.Topic topic = TopicRoutes.getInputTopic(client, request.pathSuffix());
    long firstLineNumber =
        query.find("first_line") == null ? 1 : query.getNumber("first_line", Long.MAX_VALUE / 2);
    ProducerToken producer = identifyProducer(query, topic.settings());
    boolean isAnonymous = producer.id() == ProducerBatch.NO_PRODUCER_ID;
    int sequence = isAnonymous ? 0 : (int) query.getNumber("sequence", Integer.MAX_VALUE);
    var writer =
        new TopicWriter(
            client,
            forwarderServer.getForwarder(),
            topic,
            new TopicWriter.RequestId(producer.id(), sequence, hashConnection(request)));
    var parser = new JsonLines(query.find("key"), client.getWallTimeMs());
    int recordCount =
        isSingleValue(request)
            ? parser.parseValue(body, writer::addRecord)
            : parser.parseLines(body, firstLineNumber, writer::addRecord);
    long fingerprint =
        isAnonymous
            ? 0
            : RestoredProducers.createFingerprint(hashContent(query, body), recordCount);
    if (producer.isFromOtherCluster()) {
      restoredProducers.continueProducer(
          topic, producer.id(), sequence, () -> writer.flush(fingerprint));
    } else {
      writer.flush(fingerprint);
    }
    return recordCount;
  }

  /** A first request counts for its host, since many clients open a connection for each. */
  static int hashConnection(Request request) {
    return request.isFirstOnConnection()
            && request.remoteAddress() instanceof InetSocketAddress remote
        ? remote.getAddress().hashCode()
        : Objects.hash(request.localAddress().toString(), request.remoteAddress().toString());
  }

  private static boolean isSingleValue(Request request) {
    return request.hasContentType(Json.CONTENT_TYPE);
  }

  private ProducerToken identifyProducer(QueryParameters query, TopicSettings settings) {
    if (query.find("producer") != null || query.find("sequence") != null) {
      return ProducerToken.parseToken(
          query.getRequired("producer"), client.getLayout().clusterId());
    }
    if (!settings.allowsDuplicates()) {
      throw TopicRoutes.createInvalid(
          "a retry could duplicate these records: get a producer from POST /producers, and add"
              + " ?producer=ID&sequence=N with a higher N for each new body");
    }
    return new ProducerToken(ProducerBatch.NO_PRODUCER_ID, /* isFromOtherCluster= */ false);
  }

  private static long hashContent(QueryParameters query, byte[] body) {
    var crc = new CRC32C();
    crc.update(body);
    crc.update(Objects.requireNonNullElse(query.find("key"), "").getBytes(StandardCharsets.UTF_8));
    return (crc.getValue() << Integer.SIZE) + body.length;
  }
}
