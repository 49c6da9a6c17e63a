package dev.ebb.faults.client;

import dev.ebb.faults.history.Entry;
import dev.ebb.faults.history.History;
import dev.ebb.faults.pipeline.EventId;
import dev.ebb.faults.pipeline.HashChainPipeline;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Sends JSON lines, closed loop, and repeats each request until it succeeds. */
final class HttpProducer {
  private static final int MAX_EVENTS_PER_REQUEST = 20;
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final HttpApi api;
  private final History history;
  private final Progress progress;
  private final RandomGenerator random;
  private final KeyRange keys;

  HttpProducer(
      Endpoint endpoint,
      History history,
      Progress progress,
      RandomGenerator random,
      BooleanSupplier isMinimizingDelay) {
    this.history = history;
    this.progress = progress;
    this.random = random;
    api = new HttpApi(endpoint, random, isMinimizingDelay);
    keys = new KeyRange(KeyRange.RANGE_COUNT - 1, random);
  }

  void sendEvents(BooleanSupplier isStopped) throws InterruptedException {
    String producer = postUntilAccepted("/producers", "").required("producer").asString();
    for (int sequence = 0; !isStopped.getAsBoolean(); sequence++) {
      List<EventId> events =
          Stream.generate(() -> keys.createEvent(keys.chooseKey()))
              .limit(1 + random.nextInt(MAX_EVENTS_PER_REQUEST))
              .toList();
      for (EventId event : events) {
        history.append(new Entry.Send(System.currentTimeMillis(), event, false));
        progress.addSend(event);
      }
      var _ =
          postUntilAccepted(
              "/topics/%s?key=key&producer=%s&sequence=%d"
                  .formatted(HashChainPipeline.INPUT_TOPIC, producer, sequence),
              events.stream().map(EventId::toJson).collect(Collectors.joining("\n")));
      for (EventId event : events) {
        history.append(new Entry.Acknowledgement(System.currentTimeMillis(), -1, event));
        progress.addAcknowledgement(event);
      }
    }
  }

  private JsonNode postUntilAccepted(String path, String body) throws InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .header("Content-Type", "application/x-ndjson")
            .POST(HttpRequest.BodyPublishers.ofString(body));
    Optional<JsonNode> response = api.sendRequest(path, request);
    while (response.isEmpty()) {
      Thread.sleep(RETRY_DELAY);
      response = api.sendRequest(path, request);
    }
    return response.orElseThrow();
  }
}
