package dev.ebb.cli.deadletter;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.topics.DeadLetter;
import dev.ebb.admin.topics.DeadLetterRoutes;
import dev.ebb.admin.topics.ReadRoute;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.cli.client.HttpStatusException;
import dev.ebb.cli.client.PageReader;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.gateway.batch.BatchEncoder;
import dev.ebb.runtime.operator.ReplayTargets;
import dev.ebb.runtime.redrive.DeadLetterState;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads, replays and discards the dead letters of a cluster, in bounded memory. */
final class DeadLetterClient {
  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final int MAX_BATCH_SIZE = 1000;

  /** Dead letters of one partition that fit in one request, each with its state. */
  record Batch(int partition, SequencedMap<DeadLetter, DeadLetterState> states) {
    List<DeadLetter> listDeadLetters(DeadLetterState state) {
      return states.keySet().stream().filter(each -> states.get(each) == state).toList();
    }
  }

  @FunctionalInterface
  interface BatchAction {
    void run(Batch batch) throws IOException, InterruptedException;
  }

  private final RetryingClient client;
  private final Set<Integer> stoppedPartitions = new TreeSet<>();

  DeadLetterClient(RetryingClient client) {
    this.client = client;
  }

  /** Returns a test of whether the current version of the pipeline can take a dead letter. */
  Predicate<DeadLetter> fetchReplayFilter() throws IOException, InterruptedException {
    try {
      ReplayTargets targets =
          Json.MAPPER.treeToValue(
              client.getJson(DeadLetterRoutes.TARGETS_PATH), ReplayTargets.class);
      return deadLetter -> targets.canReplay(deadLetter.message());
    } catch (HttpStatusException response) {
      if (response.getStatusCode() != HttpURLConnection.HTTP_NOT_FOUND) {
        throw response;
      }
      return DeadLetter::isReplayable; // The node runs release 0.4.0.
    }
  }

  /** Throws if a partition has refused a replay or a discard. */
  void requireAllPartitions() throws IOException {
    if (!stoppedPartitions.isEmpty()) {
      throw new IOException(
          "the partitions %s were skipped, since they refuse commands while a task is stopped; see 'ebb status', and repeat this command once it runs"
              .formatted(stoppedPartitions));
    }
  }

  /**
   * Runs {@code action} on the dead letters that {@code filter} accepts, those of each partition in
   * order. It omits those that are written meanwhile, or a failing replay would never end.
   */
  void forEachBatch(Predicate<DeadLetter> filter, BatchAction action)
      throws IOException, InterruptedException {
    List<Long> endOffsets = createReader(/* isFromBeginning= */ false).readPage().offsets();
    PageReader reader = createReader(/* isFromBeginning= */ true);
    ReadRoute.ReadResponse page;
    do {
      page = reader.readPage();
      Queue<DeadLetter> remaining =
          page.records().stream()
              .filter(record -> record.partition() < endOffsets.size())
              .filter(record -> record.offset() < endOffsets.get(record.partition()))
              .map(
                  record -> new DeadLetter(record.partition(), record.offset(), record.toMessage()))
              .filter(filter)
              .collect(Collectors.toCollection(ArrayDeque::new));
      while (!remaining.isEmpty()) {
        action.run(readStates(takeBatch(remaining)));
      }
    } while (!page.atEnd());
  }

  /** Replays {@code deadLetters} of {@code partition}, and returns how many its task has taken. */
  int replayDeadLetters(int partition, List<DeadLetter> deadLetters, @Nullable Integer stateChoice)
      throws IOException, InterruptedException {
    List<Message> replays =
        deadLetters.stream()
            .flatMap(deadLetter -> deadLetter.createReplay(stateChoice).stream())
            .toList();
    return !replays.isEmpty()
            && trySendCommand(
                DeadLetterRoutes.REPLAYS_PATH,
                partition,
                DeadLetterRoutes.CONTENT_TYPE,
                DeadLetterRoutes.BATCH_CODEC.toByteArray(replays))
        ? replays.size()
        : 0;
  }

  /** Discards the pending dead letters, and returns their number. */
  int discardPending(Batch batch) throws IOException, InterruptedException {
    List<RedriveHeader.Id> ids = listIds(batch.listDeadLetters(DeadLetterState.PENDING));
    return !ids.isEmpty()
            && trySendCommand(
                DeadLetterRoutes.DISCARDS_PATH,
                batch.partition,
                Json.CONTENT_TYPE,
                Json.MAPPER.writeValueAsBytes(ids))
        ? ids.size()
        : 0;
  }

  /** Removes the next dead letters of one partition. A large one goes alone. */
  static List<DeadLetter> takeBatch(Queue<DeadLetter> remaining) {
    int partition = remaining.element().partition();
    var batch = new ArrayList<DeadLetter>();
    long sizeBytes = 0;
    while (batch.size() < MAX_BATCH_SIZE
        && !remaining.isEmpty()
        && remaining.element().partition() == partition) {
      sizeBytes += BatchEncoder.estimateSize(remaining.element().message());
      if (sizeBytes > MAX_BATCH_BYTES && !batch.isEmpty()) {
        break;
      }
      batch.add(remaining.remove());
    }
    return batch;
  }

  /** A partition that has refused one command gets no later one, which keeps their order. */
  private boolean trySendCommand(String path, int partition, String contentType, byte[] body)
      throws IOException, InterruptedException {
    boolean isSent =
        !stoppedPartitions.contains(partition)
            && client.postUnlessStopped(formatTarget(path, partition), contentType, body);
    if (!isSent) {
      stoppedPartitions.add(partition);
    }
    return isSent;
  }

  private Batch readStates(List<DeadLetter> deadLetters) throws IOException, InterruptedException {
    var batch = new Batch(deadLetters.getFirst().partition(), new LinkedHashMap<>());
    JsonNode states =
        client.postJson(
            formatTarget(DeadLetterRoutes.STATES_PATH, batch.partition), listIds(deadLetters));
    for (int index = 0; index < deadLetters.size(); index++) {
      batch.states.put(
          deadLetters.get(index),
          Json.MAPPER.treeToValue(states.get(index), DeadLetterState.class));
    }
    return batch;
  }

  private PageReader createReader(boolean isFromBeginning) {
    return new PageReader(client, Pipeline.DEAD_LETTER_TOPIC, isFromBeginning);
  }

  private static List<RedriveHeader.Id> listIds(List<DeadLetter> deadLetters) {
    return deadLetters.stream().map(DeadLetter::message).map(RedriveHeader.Id::of).toList();
  }

  private static String formatTarget(String path, int partition) {
    return path + "?partition=" + partition;
  }
}
