package dev.ebb.admin;

import dev.ebb.admin.AdminMessage.Reply;
import dev.ebb.admin.http.AccessPolicy;
import dev.ebb.admin.http.HttpException;
import dev.ebb.admin.http.Json;
import dev.ebb.admin.http.QueryParameters;
import dev.ebb.admin.http.Request;
import dev.ebb.admin.http.Response;
import dev.ebb.admin.http.Route;
import dev.ebb.admin.topics.DeadLetterRoutes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.security.Right;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.coordinator.timeline.History;
import dev.ebb.runtime.operator.ReplayTargets;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The routes whose requests are relayed to the leader. */
final class AdminRoutes {
  private static final int MAX_BODY_BYTES = 4096;

  private final Function<AdminMessage, Reply> leader;
  private final AccessPolicy policy;

  AdminRoutes(Function<AdminMessage, Reply> leader, AccessPolicy policy) {
    this.leader = leader;
    this.policy = policy;
  }

  List<Route> createRoutes() {
    return List.of(
        // A drain or a deploy follows its progress in the status.
        new Route(
            "GET",
            "/status",
            List.of(Right.MONITOR, Right.ADMINISTER),
            request -> relay(new AdminMessage.GetStatus(mayReadKeys(request)))),
        new Route(
            "GET",
            "/capacity/*",
            Right.MONITOR,
            request -> relay(new AdminMessage.EstimateCapacity(parseRate(request.pathSuffix())))),
        createOperatorRoute("/scale", RequestParser::parseScale),
        new Route(
            "GET",
            "/overview",
            Right.MONITOR,
            request -> relay(new AdminMessage.GetOverview(mayReadKeys(request)))),
        createOperatorRoute("/feature-level", RequestParser::parseFeatureLevel),
        new Route("GET", "/history", Right.MONITOR, this::readHistory),
        // The parameters of a deployment may be secrets.
        new Route(
            "GET", "/deployment", Right.ADMINISTER, _ -> relay(new AdminMessage.GetDeployment())),
        new Route("GET", DeadLetterRoutes.TARGETS_PATH, Right.CONSUME, _ -> readReplayTargets()),
        new Route(
            "POST",
            "/deployment",
            Right.ADMINISTER,
            request -> proposeDeployment(request, /* mayChangeKeys= */ false)),
        new Route(
            "POST",
            "/deployment/with-key-change",
            Right.ADMINISTER,
            request -> proposeDeployment(request, /* mayChangeKeys= */ true)),
        new Route(
            "GET",
            "/coordinators",
            List.of(Right.MONITOR, Right.ADMINISTER),
            _ -> relay(new AdminMessage.ListCoordinators())),
        createPostRoute("/coordinators", RequestParser::parseCoordinatorChange),
        createPostRoute("/recover", RequestParser::parseRecover),
        createOperatorRoute("/drain", RequestParser::parseDrain),
        createOperatorRoute("/resume", RequestParser::parseResume),
        createOperatorRoute("/skip", RequestParser::parseSkip),
        createOperatorRoute("/accept-loss", RequestParser::parseAcceptLoss));
  }

  /** Keys are users' data, so they need the right that reading state needs. */
  private boolean mayReadKeys(Request request) {
    return policy.findUser(request).map(user -> user.rights().contains(Right.CONSUME)).orElse(true);
  }

  private Route createOperatorRoute(String path, Function<JsonNode, OperatorRequest> parser) {
    return createPostRoute(path, parser.andThen(AdminMessage.Submit::new));
  }

  private Route createPostRoute(String path, Function<JsonNode, AdminMessage> parser) {
    return new Route(
        "POST", path, Right.ADMINISTER, request -> relay(parseRequest(request, parser)));
  }

  private Response readReplayTargets() {
    Reply reply = leader.apply(new AdminMessage.GetDeployment());
    if (reply.statusCode() != HttpURLConnection.HTTP_OK) {
      return createResponse(reply);
    }
    byte[] encoded = Json.MAPPER.readTree(reply.json()).path("encoded").binaryValue();
    return Response.createJson(ReplayTargets.of(Deployment.CODEC.fromByteArray(encoded).layout()));
  }

  private Response readHistory(Request request) {
    var query = new QueryParameters(request, Set.of("start_ms", "end_ms"));
    long startMs = query.getNumber("start_ms", Long.MAX_VALUE);
    long endMs = query.getNumber("end_ms", Long.MAX_VALUE);
    if (endMs < startMs || endMs - startMs > History.MAX_DURATION.toMillis()) {
      throw new HttpException(
          HttpURLConnection.HTTP_BAD_REQUEST,
          "end_ms must be from 0 to " + History.MAX_DURATION.toHours() + " hours after start_ms");
    }
    return relay(new AdminMessage.GetHistory(startMs, endMs));
  }

  private Response proposeDeployment(Request request, boolean mayChangeKeys) throws IOException {
    byte[] body = request.readBody(UploadRoutes.CONTENT_TYPE, Deployment.MAX_BYTES);
    try {
      return relay(
          new AdminMessage.Submit(
              new OperatorRequest.Deploy(Deployment.CODEC.fromByteArray(body), mayChangeKeys)));
    } catch (DecodingException failure) {
      throw new HttpException(
          HttpURLConnection.HTTP_BAD_REQUEST,
          "the body is not a deployment: " + failure.getMessage());
    }
  }

  Response relay(AdminMessage message) {
    return createResponse(leader.apply(message));
  }

  private static Response createResponse(Reply reply) {
    return Response.create(reply.statusCode(), Json.CONTENT_TYPE, reply.json() + "\n");
  }

  private static long parseRate(String text) {
    if (!text.matches("\\d{1,12}")) {
      throw new HttpException(
          HttpURLConnection.HTTP_BAD_REQUEST,
          "the rate must be a number of records per second, of 1 to 12 digits");
    }
    return Long.parseLong(text);
  }

  private static AdminMessage parseRequest(Request request, Function<JsonNode, AdminMessage> parser)
      throws IOException {
    // A web page of another origin cannot make a browser send this content type.
    byte[] body = request.readBody(Json.CONTENT_TYPE, MAX_BODY_BYTES);
    try {
      return parser.apply(parseJson(body));
    } catch (IllegalArgumentException refusal) {
      throw new HttpException(
          HttpURLConnection.HTTP_BAD_REQUEST, String.valueOf(refusal.getMessage()));
    }
  }

  /** Treats malformed JSON as an absent body, so that the error names the expected fields. */
  private static JsonNode parseJson(byte[] body) {
    try {
      return Json.MAPPER.readTree(body);
    } catch (JacksonException _) {
      return Json.MAPPER.missingNode();
    }
  }
}
