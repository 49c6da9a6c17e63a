package dev.ebb.connectors.sink;

import dev.ebb.api.sink.TransactionalSink;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.catalog.SinkCursor;
import dev.ebb.cluster.io.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;

/**
 * The partitions that the sink's group assigns to one writer. That alone keeps two writers from
 * copying the same records, whatever they believe about the partitions' owners.
 *
 * <p>A writer releases a partition with its exact offset, and the next acquires it with one Raft
 * commit. Otherwise the next fences the writer that the group names, and asks the target for the
 * offset. Every change is a compare-and-set, and a writer is open before its first claim, so a
 * fence never comes too early.
 */
final class WriterClaims {
  /** How long a live writer has to release a partition. Fencing it would interrupt its others. */
  static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

  static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /**
   * The same for a sink that is not transactional. No fence stops its write, which the successor's
   * records would overtake.
   */
  private static final Duration UNFENCED_RELEASE_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(500);
  private static final int POLLS_PER_WAIT_DURATION = 10;

  private final SinkServices services;
  private final EventLoop loop;
  private final String writerId;
  private final Runnable onChange;
  private final Consumer<Throwable> onFailure;

  /** What the group has for each partition of this writer. */
  private final Map<SinkPartition, SinkCursor> storedCursors = new LinkedHashMap<>();

  /** When each awaited partition was first found with another writer. */
  private final Map<SinkPartition, Long> waitStartNanos = new HashMap<>();

  private boolean isAcquiring;
  private boolean isCommitting;
  private boolean isReleasing;
  private boolean isClosed;

  /** After {@code onFailure}, the writer must be replaced. */
  WriterClaims(
      SinkServices services, String writerId, Runnable onChange, Consumer<Throwable> onFailure) {
    this.services = services;
    this.writerId = writerId;
    this.onChange = onChange;
    this.onFailure = onFailure;
    loop = services.loop();
  }

  Set<SinkPartition> getPartitions() {
    return Collections.unmodifiableSet(storedCursors.keySet());
  }

  String getWriterId() {
    return writerId;
  }

  boolean isEmpty() {
    return storedCursors.isEmpty() && !isAcquiring && !isCommitting;
  }

  boolean hasUncommittedProgress() {
    return storedCursors.entrySet().stream()
        .anyMatch(entry -> !entry.getValue().equals(entry.getKey().toCursor(writerId)));
  }

  /** Starts to acquire those of {@code assigned} that the writer lacks. */
  void acquirePartitions(Collection<SinkPartition> assigned) {
    if (isAcquiring) {
      return;
    }
    List<SinkPartition> missing =
        assigned.stream().filter(each -> !storedCursors.containsKey(each)).toList();
    waitStartNanos.keySet().retainAll(missing);
    if (!missing.isEmpty()) {
      isAcquiring = true;
      whenDone(
          services.catalog().describeGroup(services.getGroupId()),
          group -> acquireFrom(SinkCursor.decodeAll(group), missing));
    }
  }

  /**
   * Stores the partitions' offsets and releases those in {@code leaving}, unless a commit is
   * pending. No write of a leaving partition may be in progress.
   */
  void commitProgress(Collection<SinkPartition> leaving) {
    if (isCommitting) {
      return;
    }
    var expected = new LinkedHashMap<SinkPartition, SinkCursor>();
    storedCursors.forEach(
        (partition, stored) -> {
          if (leaving.contains(partition) || !stored.equals(partition.toCursor(writerId))) {
            expected.put(partition, stored);
          }
        });
    if (expected.isEmpty()) {
      return;
    }
    Map<SinkPartition, SinkCursor> cursors =
        mapValues(
            expected,
            (partition, _) -> partition.toCursor(leaving.contains(partition) ? null : writerId));
    storedCursors.putAll(cursors);
    leaving.forEach(storedCursors::remove);
    isCommitting = true;
    whenDone(
        swapCursors(expected, cursors),
        outcome -> {
          isCommitting = false;
          if (outcome.isAccepted()) {
            reportChange();
          } else {
            onFailure.accept(new IOException("another writer has taken over a partition"));
          }
        });
  }

  /** Returns how long the longest wait for another writer's release has lasted. */
  Duration measureWaitDuration() {
    long nowNanos = loop.getNanoTime();
    return Duration.ofNanos(
        waitStartNanos.values().stream().mapToLong(start -> nowNanos - start).max().orElse(0));
  }

  /** Releases all partitions, whenever the coordinators answer. The writer has finished. */
  void releasePartitions() {
    isReleasing = true;
    reportChange();
  }

  void close() {
    isClosed = true;
  }

  private void acquireFrom(Map<Integer, SinkCursor> cursorsByIndex, List<SinkPartition> missing) {
    var released = new LinkedHashMap<SinkPartition, SinkCursor>();
    var abandoned = new LinkedHashMap<SinkPartition, SinkCursor>();
    for (SinkPartition partition : missing) {
      SinkCursor cursor = cursorsByIndex.getOrDefault(partition.getIndex(), SinkCursor.START);
      if (cursor.writerId() == null) {
        released.put(partition, cursor);
      } else if (!shouldAwaitRelease(partition, cursor.writerId())) {
        abandoned.put(partition, cursor);
      }
    }
    if (!released.isEmpty()) {
      claimPartitions(released, (_, cursor) -> cursor.offset());
    } else if (abandoned.isEmpty()) {
      long delayNanos =
          Math.clamp(
              measureWaitDuration().toNanos() / POLLS_PER_WAIT_DURATION,
              POLL_INTERVAL.toNanos(),
              MAX_POLL_INTERVAL.toNanos());
      loop.schedule(Duration.ofNanos(delayNanos), this::finishAcquisition);
    } else if (services.sink() instanceof TransactionalSink sink) {
      whenDone(
          services.calls().startCall(() -> takeOver(sink, abandoned)),
          offsets ->
              claimPartitions(
                  abandoned,
                  (partition, _) -> Objects.requireNonNull(offsets.get(partition.getIndex()))));
    } else {
      claimPartitions(abandoned, (_, cursor) -> cursor.offset());
    }
  }

  /** This writer has a missing partition only while its release is pending. */
  private boolean shouldAwaitRelease(SinkPartition partition, String holderId) {
    long nowNanos = loop.getNanoTime();
    Duration timeout =
        services.sink() instanceof TransactionalSink ? RELEASE_TIMEOUT : UNFENCED_RELEASE_TIMEOUT;
    return holderId.equals(writerId)
        || (services.isInOtherLiveLane().test(holderId)
            && nowNanos - waitStartNanos.computeIfAbsent(partition, _ -> nowNanos)
                < timeout.toNanos());
  }

  private Map<Integer, Long> takeOver(
      TransactionalSink sink, Map<SinkPartition, SinkCursor> cursors)
      throws IOException, InterruptedException {
    fenceWriters(sink, cursors.values());
    var confirmedOffsets = new HashMap<Integer, Long>();
    cursors.forEach(
        (partition, cursor) -> confirmedOffsets.put(partition.getIndex(), cursor.offset()));
    return TargetOffsets.chooseOffsets(
        sink,
        sink.readPositions().get(services.clusterId()),
        confirmedOffsets,
        services.allowsDuplicates());
  }

  static void fenceWriters(TransactionalSink sink, Collection<SinkCursor> cursors)
      throws IOException, InterruptedException {
    for (String holderId :
        cursors.stream()
            .flatMap(cursor -> Stream.ofNullable(cursor.writerId()))
            .distinct()
            .toList()) {
      sink.fenceWriter(holderId);
    }
  }

  private void claimPartitions(
      Map<SinkPartition, SinkCursor> expected,
      ToLongBiFunction<SinkPartition, SinkCursor> offsets) {
    Map<SinkPartition, SinkCursor> cursors =
        mapValues(
            expected,
            (partition, cursor) -> cursor.moveTo(offsets.applyAsLong(partition, cursor), writerId));
    whenDone(
        swapCursors(expected, cursors),
        outcome -> {
          if (outcome.isAccepted()) {
            cursors.forEach(SinkPartition::seekTo);
            storedCursors.putAll(cursors);
            finishAcquisition();
          } else {
            loop.schedule(POLL_INTERVAL, this::finishAcquisition);
          }
        });
  }

  private void finishAcquisition() {
    isAcquiring = false;
    reportChange();
  }

  private void reportChange() {
    if (isReleasing) {
      commitProgress(Set.copyOf(storedCursors.keySet()));
    } else {
      onChange.run();
    }
  }

  private CompletableFuture<Outcome> swapCursors(
      Map<SinkPartition, SinkCursor> expected, Map<SinkPartition, SinkCursor> cursors) {
    var swap =
        new ConnectorChange.SwapSinkOffsets(
            services.connector().revision(),
            loop.getWallTimeMs(),
            encodeCursors(expected),
            encodeCursors(cursors));
    return services
        .catalog()
        .changeCatalog(new CatalogChange.ChangeConnector(services.connector().getName(), swap));
  }

  private List<CommittedOffset> encodeCursors(Map<SinkPartition, SinkCursor> cursors) {
    return cursors.entrySet().stream()
        .map(
            entry ->
                entry
                    .getValue()
                    .encode(services.getDefinition().topic(), entry.getKey().getIndex()))
        .toList();
  }

  private <T> void whenDone(CompletableFuture<T> future, Consumer<T> action) {
    loop.whenComplete(
        future,
        result -> {
          if (!isClosed) {
            action.accept(result);
          }
        },
        failure -> {
          if (!isClosed) {
            onFailure.accept(failure);
          }
        });
  }

  private static Map<SinkPartition, SinkCursor> mapValues(
      Map<SinkPartition, SinkCursor> cursors,
      BiFunction<SinkPartition, SinkCursor, SinkCursor> mapper) {
    var mapped = new LinkedHashMap<>(cursors);
    mapped.replaceAll(mapper);
    return mapped;
  }
}
