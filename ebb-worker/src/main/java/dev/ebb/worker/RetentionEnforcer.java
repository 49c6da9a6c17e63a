package dev.ebb.worker;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.CatalogClient;
import dev.ebb.cluster.catalog.GroupRecord;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.output.OutputPartition;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the topics' settings, and deletes this worker's expired output records. A deletion is not
 * logged: user code cannot see it, and a recovery that undoes it only restores records.
 */
final class RetentionEnforcer implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final Duration REMOTE_READ_RETRY_DELAY = Duration.ofMillis(100);

  private final EventLoop loop;
  private final CatalogClient catalog;
  private final Map<String, List<TaskId>> partitionsByTopic;
  private final Function<TaskId, @Nullable Task> tasks;
  private final RetentionClock clock = new RetentionClock();
  private @Nullable List<TopicSettings> changedSettings;
  private boolean isClosed;

  /** Starts to enforce the retention of the output topics in {@code partitionsByTopic}. */
  RetentionEnforcer(
      EventLoop loop,
      CatalogClient catalog,
      Map<String, List<TaskId>> partitionsByTopic,
      Function<TaskId, @Nullable Task> tasks) {
    this.loop = loop;
    this.catalog = catalog;
    this.partitionsByTopic = partitionsByTopic;
    this.tasks = tasks;
    loop.execute(this::startRound);
  }

  /** Returns the latest known settings, or null until the coordinators have first answered. */
  @Nullable TopicSettings findSettings(String topic) {
    return changedSettings == null ? null : TopicSettings.find(topic, changedSettings);
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void startRound() {
    if (!isClosed) {
      loop.whenSucceeded(
          catalog.listTopicSettings(),
          settings -> {
            changedSettings = settings;
            clock.addSample(
                loop.getWallTimeMs(), TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime()));
            enforceTopics(
                new ArrayDeque<>(
                    partitionsByTopic.keySet().stream()
                        .map(topic -> TopicSettings.find(topic, settings))
                        .toList()));
          });
    }
  }

  private void enforceTopics(Queue<TopicSettings> remaining) {
    TopicSettings settings = remaining.poll();
    if (settings == null) {
      AlignedTimer.scheduleOnce(loop, INTERVAL, this::startRound);
      return;
    }
    List<Integer> partitions =
        IntStream.range(0, getPartitions(settings).size())
            .filter(partition -> mayHaveExpiredRecords(settings, partition))
            .boxed()
            .toList();
    if (partitions.isEmpty() || settings.deletesUnread()) {
      deleteRecords(
          settings,
          partitions,
          Collections.nCopies(partitions.size(), Long.MAX_VALUE),
          () -> enforceTopics(remaining));
    } else {
      loop.whenSucceeded(
          catalog.findUnreadOffsets(
              settings.topic(),
              partitions,
              clock.getTimeMs(GroupRecord.INACTIVITY_TIMEOUT.toMillis())),
          offsets -> deleteRecords(settings, partitions, offsets, () -> enforceTopics(remaining)));
    }
  }

  private boolean mayHaveExpiredRecords(TopicSettings settings, int partition) {
    OutputPartition output = findOutput(settings, partition);
    return output != null && output.mayHaveExpiredRecords(createLimits(settings, Long.MAX_VALUE));
  }

  private void deleteRecords(
      TopicSettings settings, List<Integer> partitions, List<Long> unreadOffsets, Runnable onDone) {
    boolean isComplete = true;
    for (int index = 0; index < partitions.size(); index++) {
      OutputPartition output = findOutput(settings, partitions.get(index));
      try {
        isComplete &=
            output == null
                || output.deleteExpired(createLimits(settings, unreadOffsets.get(index)));
      } catch (StateUnavailableException _) {
        isComplete = false;
      }
    }
    if (isComplete) {
      onDone.run();
    } else {
      // Restarts, so that it never continues under settings or offsets that have changed.
      loop.schedule(REMOTE_READ_RETRY_DELAY, this::startRound);
    }
  }

  private @Nullable OutputPartition findOutput(TopicSettings settings, int partition) {
    Task task = tasks.apply(getPartitions(settings).get(partition));
    return task != null && task.isRunning() && task.getStore().isWritable()
        ? task.findOutputPartition(settings.topic())
        : null;
  }

  private List<TaskId> getPartitions(TopicSettings settings) {
    return Objects.requireNonNull(partitionsByTopic.get(settings.topic()));
  }

  private OutputPartition.RetentionLimits createLimits(TopicSettings settings, long unreadOffset) {
    return new OutputPartition.RetentionLimits(
        clock.getTimeMs(settings.retentionMs()) - settings.retentionMs(),
        settings.retentionBytes(),
        unreadOffset);
  }
}
