package dev.ebb.testkit;

import static dev.ebb.testkit.TimedEvent.formatWatermark;
import static dev.ebb.testkit.TimedEvent.readTopic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.AsyncFunction;
import dev.ebb.api.Format;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.TaskId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class MapAsyncTest {
  private static final TaskId SOURCE = new TaskId(0, 0);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Map<String, CompletableFuture<String>> futuresByName = new LinkedHashMap<>();
  private final List<String> idempotencyKeys = new ArrayList<>();

  private final AsyncFunction<TimedEvent, String> manualService =
      (event, idempotencyKey) -> {
        idempotencyKeys.add(idempotencyKey);
        futuresByName.put(event.name(), new CompletableFuture<>());
        return futuresByName.get(event.name());
      };

  @Test
  void ordersResultsOfEachKeyAndLimitsRunningCalls() {
    try (TestDriver driver = TestDriver.startStages(defineCalls(manualService, 3))) {
      List.of("a 1 a1", "a 1 a2", "b 1 b1", "b 1 b2").forEach(text -> driver.sendText("in", text));
      assertThat(futuresByName).containsOnlyKeys("a1", "a2", "b1");

      completeCalls(driver, "a2", "b1", "b2");
      assertThat(driver.takeTexts("out")).containsExactly("b:b1", "b:b2");

      completeCalls(driver, "a1");
      assertThat(driver.takeTexts("out")).containsExactly("a:a1", "a:a2");
      assertThat(driver.getStateEntryCount()).isZero();
    }
    assertThat(idempotencyKeys)
        .as("the calls, also of the replay")
        .hasSize(4)
        .doesNotHaveDuplicates();
  }

  @Test
  void cancelsCallAtItsTimeout() {
    try (TestDriver driver = TestDriver.startStages(defineCalls(manualService, 1))) {
      List.of("a 1 a1", "a 1 a2").forEach(text -> driver.sendText("in", text));
      driver.advanceTime(TIMEOUT.minusMillis(1));
      assertThat(driver.takeDeadLetters()).isEmpty();

      driver.advanceTime(TIMEOUT);
      completeCalls(driver, "a2");

      assertThat(futuresByName.get("a1")).isCancelled();
      assertThat(driver.takeDeadLetters())
          .containsExactly(
              "stage=call, error=java.util.concurrent.TimeoutException: the call had no result"
                  + " after 10000 ms");
      assertThat(driver.takeTexts("out")).containsExactly("a:a2");
    }
  }

  @Test
  void makesEachKindOfFailureOneDeadLetter() {
    AsyncFunction<TimedEvent, String> service =
        (event, _) ->
            switch (event.name()) {
              case "throw" -> throw new IOException("thrown");
              case "fail" -> CompletableFuture.supplyAsync(() -> "" + Integer.parseInt("x"));
              case "no-future" -> null;
              case "no-result" -> CompletableFuture.completedFuture(null);
              case "large" -> CompletableFuture.completedFuture("x".repeat(5 << 20));
              default ->
                  CompletableFuture.supplyAsync(
                      event::name, CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS));
            };
    try (TestDriver driver = TestDriver.startStages(defineCalls(service, 10))) {
      List.of("throw", "fail", "no-future", "no-result", "large", "slow")
          .forEach(name -> driver.sendText("in", "a 1 " + name));
      driver.awaitCalls();

      assertThat(driver.takeTexts("out")).containsExactly("a:slow");
      assertThat(driver.takeDeadLetters())
          .map(text -> text.replaceFirst("stage=call, error=java\\.\\w+\\.", ""))
          .containsExactly(
              "IOException: thrown",
              "NumberFormatException: For input string: \"x\"",
              "NullPointerException: the function returned null",
              "NullPointerException: the call's result is null",
              "IllegalArgumentException: the call's result has 5242884 bytes, but may have"
                  + " 4194304");
    }
  }

  @Test
  void holdsWatermarkAtOldestCall() {
    Consumer<Pipeline> definition =
        pipeline ->
            readTopic(pipeline, "in")
                .mapAsync(
                    "call",
                    (event, key) -> manualService.startCall(event, key).thenApply(_ -> event),
                    TIMEOUT,
                    10,
                    TimedEvent.CODEC)
                .window(Windows.tumbling(ofMillis(100)), TimedEvent::timeMs)
                .aggregate("names", TimedEvent::name, String::concat, Codecs.STRING)
                .sinkTo("out", result -> Format.TEXT.toMessage(result.value()));
    try (TestDriver driver = TestDriver.startStages(definition)) {
      List.of("a 50 x", formatWatermark(120), "b 150 y", formatWatermark(300))
          .forEach(text -> driver.sendText("in", text));
      assertThat(driver.takeTexts("out")).isEmpty();

      completeCalls(driver, "x");
      assertThat(driver.takeTexts("out")).containsExactly("x");
      completeCalls(driver, "y");
      assertThat(driver.takeTexts("out")).containsExactly("y");
    }
  }

  @Test
  void keepsPartnerOfJoinOnlyWhileCallIsRunning() {
    Consumer<Pipeline> definition =
        pipeline ->
            readTopic(pipeline, "in")
                .mapAsync("call", manualService, TIMEOUT, 10, Codecs.STRING)
                .join(
                    "join",
                    readTopic(pipeline, "other"),
                    ofMillis(100),
                    (name, _) -> name,
                    Codecs.STRING)
                .sinkTo("out", Format.TEXT::toMessage);
    try (TestDriver driver = TestDriver.startStages(definition)) {
      driver.sendText("other", "a 1 partner");
      driver.sendText("in", "a 1 near");
      driver.advanceTime(Duration.ofSeconds(5));
      driver.sendText("in", "a 1 far");

      completeCalls(driver, "near", "far");

      assertThat(driver.takeTexts("out")).containsExactly("near");
    }
  }

  @Test
  void repeatsUnansweredCallsWithNextVersion() {
    var cluster = new ManualCluster(1, defineCalls(manualService, 10));
    cluster.sendTexts(SOURCE, List.of("a 1 a1", "a 1 a2", "b 1 b1"));
    futuresByName.get("b1").complete("old");
    cluster.runUntilIdle();
    futuresByName.get("a1").complete("old");
    cluster.runRound(); // The result is now in the next block.

    cluster.deployVersion(defineCalls(manualService, 10));
    cluster.runUntilIdle();
    futuresByName.values().forEach(future -> future.complete("new"));
    cluster.runUntilIdle();

    assertThat(cluster.getTexts("out")).containsExactly("b:old", "a:new", "a:new");
    assertThat(idempotencyKeys.subList(3, idempotencyKeys.size()))
        .isEqualTo(idempotencyKeys.subList(0, 2));
  }

  @Test
  void replaysFailedCallAndRecordsOfRemovedStage() {
    var cluster = new ManualCluster(1, defineCalls(manualService, 10));
    cluster.sendTexts(SOURCE, List.of("a 1 pending", "b 1 failed", "c 1 last"));
    futuresByName.get("failed").completeExceptionally(new IOException());
    cluster.runUntilIdle();
    assertThat(cluster.getTexts(Pipeline.DEAD_LETTER_TOPIC)).containsExactly("b");
    cluster.deployVersion(
        pipeline -> sinkWithKeys(readTopic(pipeline, "in").map("x", _ -> "", Codecs.STRING)));
    cluster.runUntilIdle();
    assertThat(cluster.getTexts(Pipeline.DEAD_LETTER_TOPIC)).hasSize(3);

    cluster.deployVersion(
        defineCalls((event, _) -> CompletableFuture.completedFuture(event.name()), 10));
    cluster.replayDeadLetters();
    cluster.runRound();
    cluster.runUntilIdle();

    assertThat(cluster.getTexts("out")).containsExactly("b:failed", "a:pending", "c:last");
  }

  @Test
  void refusesCapacityOfZero() {
    assertThatThrownBy(() -> TestDriver.startStages(defineCalls(manualService, 0)))
        .hasMessage("the capacity of 'call' must be from 1 to 10000, but is 0");
  }

  @Test
  void expiresStateBeforeResultReadsIt() {
    var seen = new ValueState.Descriptor<>("seen", Codecs.STRING, "none").withTtl(ofMillis(2000));
    var cluster =
        new ManualCluster(
            1,
            pipeline ->
                sinkWithKeys(
                    readTopic(pipeline, "in")
                        .mapAsync("call", manualService, TIMEOUT, 10, Codecs.STRING)
                        .process(
                            "swap",
                            (name, context) -> {
                              context.emit(context.getState(seen).get());
                              context.getState(seen).set(name);
                            },
                            Codecs.STRING)));
    cluster.sendTexts(SOURCE, List.of("a 1 first", "a 1 second"));
    futuresByName.get("first").complete("first");
    cluster.runUntilIdle();
    futuresByName.get("second").complete("second");
    cluster.runRound(); // The result is now in the next block.

    cluster.timeMs += 2000;
    cluster.runRound();

    assertThat(cluster.getTexts("out")).containsExactly("a:none", "a:none");
  }

  private void completeCalls(TestDriver driver, String... names) {
    for (String name : names) {
      futuresByName.get(name).complete(name);
      driver.advanceTime(Duration.ZERO);
    }
  }

  private static Consumer<Pipeline> defineCalls(
      AsyncFunction<TimedEvent, String> service, int capacity) {
    return pipeline ->
        sinkWithKeys(
            readTopic(pipeline, "in").mapAsync("call", service, TIMEOUT, capacity, Codecs.STRING));
  }

  private static void sinkWithKeys(KeyedStream<String, String> results) {
    results
        .<String>process(
            "label",
            (result, context) -> context.emit(context.getKey() + ":" + result),
            Codecs.STRING)
        .sinkTo("out", Format.TEXT::toMessage);
  }
}
