package dev.ebb.simulated.workload;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.WindowUpdate;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.io.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Calls a service with random delays and results, and passes those to a left interval join and to
 * windows with early updates. Each event must have one outcome, in order, and none may be late.
 */
public final class OperatorWorkload implements Workload {
  private static final long MAX_DISORDER_MS = 300;
  private static final long INTERVAL_MS = 200;
  private static final long WINDOW_MS = 500;
  private static final int FAILURE_PERIOD = 37;
  private static final int TIMEOUT_PERIOD = 101;

  private record EventId(int key, int sequence) {
    static EventId of(Event event) {
      return new EventId(event.key(), event.sequence());
    }
  }

  private final Map<EventId, String> idempotencyKeys = new HashMap<>();
  private final Set<EventId> finishedIds = new HashSet<>();
  private final int[] nextSequences = new int[Event.KEY_COUNT];
  private final Map<String, Set<Event>> outputsByTopic = new HashMap<>();
  private @Nullable EventLoop serviceLoop;
  private long latestTimeMs;

  /** Sets the loop on which the service answers. */
  public void setServiceLoop(EventLoop loop) {
    serviceLoop = loop;
  }

  @Override
  public void defineStages(Stream<Event> events) {
    KeyedStream<Integer, Event> results =
        events
            .flatMap(
                "stamp",
                (Event event, Context<Event> context) ->
                    context.emit(event.withValues(0, context.getTimeMs())),
                Event.CODEC)
            .trackEventTime(
                "time", Event::witness, Duration.ofMillis(MAX_DISORDER_MS), Duration.ofSeconds(1))
            .keyBy(Event::key, KeyType.INT)
            .mapAsync("call", this::startCall, Duration.ofMillis(400), 4, Event.CODEC);
    results.sinkTo("results", Event::toMessage);
    results
        .intervalJoin(results, Event::witness, Event::witness)
        .between(Duration.ofMillis(1), Duration.ofMillis(INTERVAL_MS))
        .leftJoin("join", OperatorWorkload::createPair, Event.CODEC)
        .sinkTo("pairs", Event::toMessage);
    results
        .window(Windows.tumbling(Duration.ofMillis(WINDOW_MS)), Event::witness)
        .emitEvery(Duration.ofMillis(100))
        .aggregate("sum", Event::hash, Long::sum, Codecs.LONG)
        .sinkTo("sums", update -> createSum(update).toMessage());
  }

  @Override
  public void verifyOutput(String topic, Message message) {
    Event event = Event.fromMessage(message);
    if (topic.equals(Pipeline.DEAD_LETTER_TOPIC)) {
      String error = readError(message);
      require(
          error.contains("TimeoutException")
              || (event.sequence() % FAILURE_PERIOD == 0 && error.contains("IOException")),
          "%s has failed with %s",
          event,
          error);
    } else {
      require(getOutputs(topic).add(event), "%s has %s twice", topic, event);
    }
    if (topic.equals("results")) {
      require(event.sequence() >= nextSequences[event.key()], "%s was overtaken", event);
      nextSequences[event.key()] = event.sequence() + 1;
    }
    if (topic.equals("results") || topic.equals(Pipeline.DEAD_LETTER_TOPIC)) {
      require(finishedIds.add(EventId.of(event)), "%s has two outcomes", event);
      latestTimeMs = Math.max(latestTimeMs, event.witness());
    }
  }

  @Override
  public boolean isComplete(int[] sentCounts) {
    if (finishedIds.size() != Arrays.stream(sentCounts).sum()) {
      return false;
    }
    long watermarkMs = latestTimeMs - MAX_DISORDER_MS;
    Set<Event> finalSums = new HashSet<>(getOutputs("sums"));
    finalSums.removeIf(sum -> sum.sequence() == 0);
    return getOutputs("pairs").equals(computePairs(watermarkMs))
        && finalSums.equals(computeSums(watermarkMs));
  }

  private CompletableFuture<Event> startCall(Event event, String idempotencyKey)
      throws IOException {
    // A call before its block is durable would be repeated from another block.
    require(
        idempotencyKeys
            .computeIfAbsent(EventId.of(event), _ -> idempotencyKey)
            .equals(idempotencyKey),
        "a repeated call has another idempotency key");
    if (event.sequence() % FAILURE_PERIOD == 0) {
      throw new IOException("refused");
    }
    var future = new CompletableFuture<Event>();
    if (event.sequence() % TIMEOUT_PERIOD != 0) {
      EventLoop loop = Objects.requireNonNull(serviceLoop);
      loop.schedule(
          Duration.ofMillis(loop.getRandom().nextInt(30)),
          () -> future.complete(event.withValues(loop.getRandom().nextLong(), event.witness())));
    }
    return future;
  }

  private Set<Event> computePairs(long watermarkMs) {
    var pairs = new HashSet<Event>();
    for (List<Event> events :
        getOutputs("results").stream().collect(Collectors.groupingBy(Event::key)).values()) {
      for (Event left : events) {
        int previousCount = pairs.size();
        events.stream()
            .filter(right -> right.witness() > left.witness())
            .filter(right -> right.witness() <= left.witness() + INTERVAL_MS)
            .forEach(right -> pairs.add(createPair(left, right)));
        if (pairs.size() == previousCount && left.witness() + INTERVAL_MS < watermarkMs) {
          pairs.add(createPair(left, null));
        }
      }
    }
    return pairs;
  }

  private Set<Event> computeSums(long watermarkMs) {
    var sums = new HashMap<Event, Long>();
    for (Event result : getOutputs("results")) {
      long endMs = (result.witness() / WINDOW_MS + 1) * WINDOW_MS;
      if (endMs <= watermarkMs) {
        sums.merge(new Event(result.key(), 1, 0, endMs), result.hash(), Long::sum);
      }
    }
    return sums.entrySet().stream()
        .map(sum -> sum.getKey().withValues(sum.getValue(), sum.getKey().witness()))
        .collect(Collectors.toSet());
  }

  private static Event createPair(Event left, @Nullable Event right) {
    return left.withValues(right == null ? 0 : right.hash(), left.witness());
  }

  /** The sequence is 0 for an early update, and else 1. */
  private static Event createSum(WindowUpdate<Integer, Long> update) {
    int sequence = update.timing() == WindowUpdate.Timing.EARLY ? 0 : 1;
    return new Event(update.key(), sequence, update.value(), update.window().endMs());
  }

  private static String readError(Message deadLetter) {
    return deadLetter.headers().stream()
        .filter(header -> header.name().equals("error"))
        .map(header -> Objects.requireNonNull(header.value()).decodeUtf8())
        .findAny()
        .orElseThrow();
  }

  private Set<Event> getOutputs(String topic) {
    return outputsByTopic.computeIfAbsent(topic, _ -> new HashSet<>());
  }
}
