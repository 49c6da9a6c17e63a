package dev.ebb.admin.topics;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ebb.admin.http.Json;
import dev.ebb.admin.http.QueryParameters;
import dev.ebb.admin.http.Request;
import dev.ebb.admin.http.Response;
import dev.ebb.admin.http.Route;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.cluster.security.Right;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.gateway.rpc.RpcException;
import dev.ebb.gateway.rpc.RpcMessage;
import dev.ebb.gateway.rpc.StateBudget;
import dev.ebb.gateway.rpc.TopicClient;
import dev.ebb.worker.forwarding.ForwarderServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.MutableCoercionConfig;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.type.LogicalType;
import tools.jackson.databind.util.RawValue;

/** The HTTP API of the topics and the state. docs/reference/topics.md describes it. */
public final class TopicRoutes {
  public static final int HTTP_TOO_MANY_REQUESTS = 429;

  private static final int MAX_JSON_BODY_BYTES = 1 << 20;

  /** A topic in {@code GET /topics}, with the settings that apply to it. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record TopicView(
      String name,
      String direction,
      int partitions,
      @Nullable Boolean atLeastOnce,
      @Nullable Long retentionMs,
      @Nullable Long retentionBytes,
      @Nullable Boolean deleteUnread) {}

  /** The settings to change. A limit of -1 is unlimited. */
  public record SettingsChange(
      @Nullable Boolean atLeastOnce,
      @Nullable Long retentionMs,
      @Nullable Long retentionBytes,
      @Nullable Boolean deleteUnread) {}

  private static final int MAX_KEY_COUNT = 1000;

  private record KeyList(@Nullable List<@Nullable String> keys) {}

  /** By default, 1.5 would become 1, 2 would become true, and an empty string null. */
  private static final JsonMapper BODY_MAPPER =
      Json.MAPPER
          .rebuild()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .withCoercionConfig(LogicalType.Integer, TopicRoutes::refuseEmptyStrings)
          .withCoercionConfig(
              LogicalType.Boolean,
              config ->
                  refuseEmptyStrings(
                      config.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)))
          .build();

  private final TopicClient client;
  private final Function<OperatorRequest, Response> leader;
  private final StateBudget stateBudget = new StateBudget();

  private TopicRoutes(TopicClient client, Function<OperatorRequest, Response> leader) {
    this.client = client;
    this.leader = leader;
  }

  public static List<Route> createRoutes(
      TopicClient client,
      ForwarderServer forwarderServer,
      Function<OperatorRequest, Response> leader) {
    var topics = new TopicRoutes(client, leader);
    var ingress = new IngressRoutes(client, forwarderServer);
    var sources = new SourceRoute(client);
    var deadLetters = new DeadLetterRoutes(client);
    var examples = new DeadLetterExamples(client);
    var reads = new ReadRoute(client);
    var backups = new BackupRoutes(client);
    return List.of(
        createRoute("POST", "/producers", Right.PRODUCE, _ -> ingress.createProducer()),
        createRoute("POST", "/topics/*", Right.PRODUCE, ingress::writeLines)
            .withFilter(ingress::trackRequest),
        createRoute("POST", "/retired-sources/*", Right.ADMINISTER, sources::retireSource),
        createRoute("POST", "/idle-inputs", Right.ADMINISTER, sources::declareIdle),
        createRoute(
            "POST",
            DeadLetterRoutes.REPLAYS_PATH,
            Right.ADMINISTER,
            deadLetters::replayDeadLetters),
        createRoute(
            "POST",
            DeadLetterRoutes.DISCARDS_PATH,
            Right.ADMINISTER,
            deadLetters::discardDeadLetters),
        createRoute("POST", DeadLetterRoutes.STATES_PATH, Right.CONSUME, deadLetters::readStates),
        createRoute(
            "GET",
            DeadLetterExamples.PATH,
            Right.CONSUME,
            _ -> Response.createJson(examples.findExamples())),
        createRoute(
            "GET",
            OutputErrors.PATH,
            Right.CONSUME,
            _ -> Response.createJson(OutputErrors.findExamples(client))),
        createRoute("POST", "/reads/*", Right.CONSUME, reads::readRecords),
        createRoute("GET", "/topics", Right.MONITOR, _ -> topics.listTopics()),
        createRoute("POST", "/topic-settings/*", Right.ADMINISTER, topics::configureTopic),
        createRoute("GET", "/state", Right.CONSUME, topics::readState),
        createRoute("POST", "/state", Right.CONSUME, topics::readStates),
        createRoute(
            "GET", BackupRoutes.CLUSTER_PATH, Right.ADMINISTER, _ -> backups.describeCluster()),
        createRoute("POST", BackupRoutes.STEPS_PATH, Right.ADMINISTER, backups::runSteps));
  }

  static <T> T parseBody(Request request, Class<T> type) throws IOException {
    byte[] body = request.readBody(Json.CONTENT_TYPE, MAX_JSON_BODY_BYTES);
    try {
      T value = BODY_MAPPER.readValue(body, type);
      if (value == null) {
        throw createInvalid("the body must be a JSON object");
      }
      return value;
    } catch (JacksonException e) {
      String field = e.getPath().isEmpty() ? null : e.getPath().getLast().getPropertyName();
      throw createInvalid(
          "the body is invalid%s: %s"
              .formatted(field == null ? "" : " at '" + field + "'", e.getOriginalMessage()));
    }
  }

  private static void refuseEmptyStrings(MutableCoercionConfig config) {
    config.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail);
  }

  static RpcMessage.Topic getInputTopic(TopicClient client, String name) {
    RpcMessage.Topic topic = client.getTopic(name);
    if (!topic.isInput()) {
      throw createInvalid("topic '" + name + "' is an output of the pipeline, and is read-only");
    }
    return topic;
  }

  static RpcException createInvalid(String message) {
    return new RpcException(RpcException.Kind.INVALID, message);
  }

  private Response listTopics() {
    return Response.createJson(
        client.getLayout().topics().stream().map(TopicRoutes::describeTopic).toList());
  }

  private Response configureTopic(Request request) throws IOException {
    SettingsChange change = parseBody(request, SettingsChange.class);
    String name = request.pathSuffix();
    boolean changesRetention =
        change.retentionMs() != null
            || change.retentionBytes() != null
            || change.deleteUnread() != null;
    if (client.getTopic(name).isInput() ? changesRetention : change.atLeastOnce() != null) {
      throw createInvalid(
          "retention applies only to output topics, and at-least-once only to input topics");
    }
    var catalogChange =
        new CatalogChange.ConfigureTopic(
            name,
            change.atLeastOnce(),
            parseLimit(change.retentionMs()),
            parseLimit(change.retentionBytes()),
            change.deleteUnread());
    // A blocked worker would submit the change after its timeout, and undo a later one.
    Response response = leader.apply(new OperatorRequest.ConfigureTopic(catalogChange));
    if (response.statusCode() != HttpURLConnection.HTTP_OK) {
      return response;
    }
    // An empty change makes a worker read the settings from the leader.
    client.configureTopic(new CatalogChange.ConfigureTopic(name, null, null, null, null));
    return Response.createJson(describeTopic(client.getTopic(name)));
  }

  private Response readState(Request request) {
    var query = new QueryParameters(request, Set.of("stage", "key"));
    return createStateResponse(
        memory -> {
          String json =
              client.readState(query.getRequired("stage"), query.getRequired("key"), memory);
          return Response.create(HttpURLConnection.HTTP_OK, Json.CONTENT_TYPE, json + "\n");
        });
  }

  private Response readStates(Request request) throws IOException {
    String stage = new QueryParameters(request, Set.of("stage")).getRequired("stage");
    List<@Nullable String> listed = parseBody(request, KeyList.class).keys();
    if (listed == null || listed.size() > MAX_KEY_COUNT || listed.contains(null)) {
      throw createInvalid(
          "keys must be a list of at most " + MAX_KEY_COUNT + " strings or numbers");
    }
    List<String> keys = listed.stream().map(Objects::requireNonNull).distinct().toList();
    return createStateResponse(
        memory -> formatStates(keys, client.readStates(stage, keys, memory)));
  }

  /** The states count until the client has received them. */
  private Response createStateResponse(Function<StateBudget.Reservation, Response> read) {
    StateBudget.Reservation memory = stateBudget.createReservation();
    try {
      return read.apply(memory).withEndAction(memory::release);
    } catch (RuntimeException e) {
      memory.release();
      throw e;
    }
  }

  private static Response formatStates(List<String> keys, List<String> states) {
    ObjectNode statesByKey = Json.MAPPER.createObjectNode();
    for (int index = 0; index < keys.size(); index++) {
      statesByKey.putRawValue(keys.get(index), new RawValue(states.get(index)));
    }
    return Response.createJson(statesByKey);
  }

  private static TopicView describeTopic(RpcMessage.Topic topic) {
    TopicSettings settings = topic.settings();
    int partitionCount = topic.partitions().size();
    return topic.isInput()
        ? new TopicView(
            topic.getName(), "input", partitionCount, settings.allowsDuplicates(), null, null, null)
        : new TopicView(
            topic.getName(),
            "output",
            partitionCount,
            null,
            formatLimit(settings.retentionMs()),
            formatLimit(settings.retentionBytes()),
            settings.deletesUnread());
  }

  private static @Nullable Long parseLimit(@Nullable Long limit) {
    if (limit != null && limit < -1) {
      throw createInvalid("a retention limit must be -1 or more, but is " + limit);
    }
    return limit != null && limit == -1 ? Long.valueOf(TopicSettings.UNLIMITED) : limit;
  }

  private static long formatLimit(long limit) {
    return limit == TopicSettings.UNLIMITED ? -1 : limit;
  }

  private static Route createRoute(String method, String path, Right right, Route.Handler handler) {
    return new Route(method, path, right, request -> handleRequest(handler, request));
  }

  /** Runs {@code handler}, and turns a failure of the workers into its response. */
  public static Response handleRequest(Route.Handler handler, Request request) throws IOException {
    try {
      return handler.handle(request);
    } catch (RpcException failure) {
      return createErrorResponse(failure);
    }
  }

  private static Response createErrorResponse(RpcException failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure.getKind()) {
      case INVALID -> Response.createError(HttpURLConnection.HTTP_BAD_REQUEST, message);
      case NOT_FOUND -> Response.createError(HttpURLConnection.HTTP_NOT_FOUND, message);
      case CONFLICT -> Response.createError(HttpURLConnection.HTTP_CONFLICT, message);
      case OVERLOADED ->
          Response.createError(HTTP_TOO_MANY_REQUESTS, message).withHeader("Retry-After", "1");
      case UNAVAILABLE ->
          Response.createError(HttpURLConnection.HTTP_UNAVAILABLE, message)
              .withHeader("Retry-After", "1");
    };
  }
}
