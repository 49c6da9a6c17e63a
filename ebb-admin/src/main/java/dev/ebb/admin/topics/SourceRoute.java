package dev.ebb.admin.topics;

import dev.ebb.admin.http.Request;
import dev.ebb.admin.http.Response;
import dev.ebb.gateway.rpc.SourceWriter;
import dev.ebb.gateway.rpc.TopicClient;
import java.io.IOException;
import java.util.Objects;

/** Ends the wait of windows for an input. */
public final class SourceRoute {
  /** An upstream partition, as the status lists it among a source's stopped ones. */
  public record Retirement(long id, int partition) {}

  /** An input topic for whose first record no window must wait. */
  public record IdleInput(String topic) {
    public IdleInput {
      Objects.requireNonNull(topic, "topic is missing");
    }
  }

  private final TopicClient client;

  SourceRoute(TopicClient client) {
    this.client = client;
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
}
