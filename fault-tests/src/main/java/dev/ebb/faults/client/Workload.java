package dev.ebb.faults.client;

import dev.ebb.faults.history.Entry;
import dev.ebb.faults.history.History;
import dev.ebb.faults.pipeline.EventId;
import dev.ebb.faults.pipeline.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Runs each producer, consumer and reader of state on its own thread. */
public final class Workload {
  /** Events whose sends timed out are not awaited, but may still be inside the pipeline. */
  static final Duration IDLE_PERIOD = Duration.ofSeconds(3);

  private static final int SLOW_CONSUMER_COUNT = 8;
  private static final int MAX_POLLS_PER_GROUP_MEMBER = 100;

  private final Endpoint endpoint;
  private final History history;
  private final Progress progress = new Progress();
  private final List<EventProducer> producers = new ArrayList<>();
  private final List<Thread> producerThreads = new ArrayList<>();
  private final List<Thread> consumerThreads = new ArrayList<>();
  private volatile boolean areProducersStopped;
  private volatile boolean areConsumersStopped;
  private volatile boolean areConsumersPaused;
  private volatile boolean isMinimizingDelay;
  private volatile Entry.@Nullable Position lastPosition;

  /** Starts the clients, on a cluster that has processed no events yet. */
  public Workload(Endpoint endpoint, int eventsPerSecond, long seed, History history) {
    this.endpoint = endpoint;
    this.history = history;
    var consumer = new OutputConsumer(endpoint);
    if (consumer.hasRecords()) {
      throw new IllegalStateException(
          "the cluster at "
              + endpoint.bootstrapServers()
              + " already has outputs; a run needs a new cluster");
    }
    var random = new SplittableRandom(seed);
    for (EventProducer.Mode mode : EventProducer.Mode.values()) {
      producers.add(new EventProducer(endpoint, mode, history, progress, random.split()));
    }
    if (!endpoint.httpUrls().isEmpty()) {
      var producer =
          new HttpProducer(endpoint, history, progress, random.split(), () -> isMinimizingDelay);
      var reader = new StateReader(endpoint, history, random.split());
      producerThreads.add(
          history.startThread(() -> producer.sendEvents(() -> areProducersStopped)));
      consumerThreads.add(history.startThread(() -> readStates(reader)));
    }
    RandomGenerator groupRandom = random.split();
    consumerThreads.add(history.startThread(() -> consumeInGroup(groupRandom)));
    consumerThreads.add(history.startThread(() -> followOutputs(consumer)));
    consumerThreads.add(history.startThread(() -> rereadOutputs(random)));
    double producerRate = (double) eventsPerSecond / producers.size();
    for (EventProducer producer : producers) {
      producerThreads.add(
          history.startThread(() -> producer.sendEvents(producerRate, () -> areProducersStopped)));
    }
  }

  /** Returns whether all events sent so far were answered, and the acknowledged ones received. */
  public boolean awaitSentEvents(Duration timeout) throws InterruptedException {
    List<EventId> sent = progress.listUnansweredEvents();
    if (!Polling.waitUntil(timeout, () -> sent.stream().noneMatch(progress::isUnanswered))) {
      return false;
    }
    Set<EventId> awaited = progress.findAwaitedEvents();
    return Polling.waitUntil(timeout, () -> awaited.stream().noneMatch(progress::isAwaited));
  }

  /** Sets whether the HTTP producer avoids a failed node, or sends each attempt to a random one. */
  public void setMinimizingDelay(boolean isMinimizingDelay) {
    this.isMinimizingDelay = isMinimizingDelay;
  }

  /** Lets no consumer poll for {@code duration}. */
  public void pauseConsumers(Duration duration) throws InterruptedException {
    areConsumersPaused = true;
    Thread.sleep(duration);
    areConsumersPaused = false;
  }

  /**
   * Runs further consumers for {@code duration}, which fetch from offset 0. One polls once a
   * second, and the others leave their responses unread.
   */
  public void runSlowConsumers(Duration duration) throws InterruptedException {
    List<OutputConsumer> consumers =
        IntStream.range(0, SLOW_CONSUMER_COUNT)
            .mapToObj(_ -> new OutputConsumer(endpoint))
            .toList();
    BiConsumer<Entry.Position, String> recorder =
        (position, value) -> history.append(new Entry.Reread(position, value, false));
    consumers.forEach(consumer -> consumer.pollRecords(recorder));
    for (long second = 0; second < duration.toSeconds(); second++) {
      consumers.getFirst().pollRecords(recorder);
      Thread.sleep(Duration.ofSeconds(1));
    }
    consumers.forEach(OutputConsumer::close);
  }

  /** Stops sending, waits for the outputs, and reads all of them once more. */
  public void finishRun(Duration timeout) throws InterruptedException {
    areProducersStopped = true;
    for (Thread thread : producerThreads) {
      // The HTTP producer retries for as long as the cluster is down.
      if (!thread.join(timeout)) {
        thread.interrupt();
        thread.join();
      }
    }
    if (awaitSentEvents(timeout)) {
      long receivedCount;
      do {
        receivedCount = progress.getReceivedCount();
        Thread.sleep(IDLE_PERIOD);
      } while (receivedCount != progress.getReceivedCount());
    }
    producers.forEach(EventProducer::close);
    areConsumersStopped = true;
    for (Thread thread : consumerThreads) {
      thread.join();
    }
    try (var consumer = new OutputConsumer(endpoint)) {
      consumer.readToEnd(
          timeout, (position, value) -> history.append(new Entry.Reread(position, value, true)));
    } catch (KafkaException failure) {
      history.appendError("the final pass failed: " + failure);
    }
  }

  public String describeProgress() {
    return progress.toString();
  }

  /** Waits while the consumers are paused, and returns whether they go on. */
  private boolean awaitNextPoll() throws InterruptedException {
    Polling.waitUntil(Duration.ofDays(1), () -> !areConsumersPaused);
    return !areConsumersStopped;
  }

  private void followOutputs(OutputConsumer consumer) throws InterruptedException {
    try (consumer) {
      while (awaitNextPoll()) {
        consumer.pollRecords(
            (position, value) -> {
              history.append(new Entry.Receipt(System.currentTimeMillis(), position, value));
              progress.addReceipt(Trace.parse(value).event());
              lastPosition = position;
            });
      }
    }
  }

  private void rereadOutputs(RandomGenerator random) throws InterruptedException {
    try (var consumer = new OutputConsumer(endpoint)) {
      Polling.waitUntil(Duration.ofDays(1), () -> lastPosition != null || areConsumersStopped);
      while (awaitNextPoll()) {
        consumer.pollRandomRecords(
            Objects.requireNonNull(lastPosition),
            random,
            (position, value) -> history.append(new Entry.Reread(position, value, false)));
      }
    }
  }

  /** Replaces the group's only member every few seconds. */
  private void consumeInGroup(RandomGenerator random) throws InterruptedException {
    while (awaitNextPoll()) {
      try (var member = new GroupMember(endpoint, history)) {
        for (int count = random.nextInt(MAX_POLLS_PER_GROUP_MEMBER);
            count > 0 && awaitNextPoll();
            count--) {
          member.pollAndCommit();
        }
      }
    }
  }

  private void readStates(StateReader reader) throws InterruptedException {
    while (awaitNextPoll()) {
      reader.readRandomKey();
    }
  }
}
