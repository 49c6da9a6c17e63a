package dev.ebb.worker.serving;

import dev.ebb.api.Pipeline;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.GroupRecord;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.runtime.redrive.DeadLetterStates;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.output.OutputPartition;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the topics' settings, and deletes this worker's expired output records. A deletion is not
 * logged: user code cannot see it, and a recovery that undoes it only restores records.
 */
final class RetentionEnforcer implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final Duration REMOTE_READ_RETRY_DELAY = Duration.ofMillis(100);

  private final EventLoop loop;
  private final ControlPlane control;
  private final Map<String, List<TaskId>> partitionsByTopic;
  private final Function<TaskId, @Nullable Task> tasks;
  private final Map<Long, Long> timesByRetentionMs = new HashMap<>();
  private final DeadLetterRetention deadLetters = new DeadLetterRetention();
  private @Nullable List<TopicSettings> changedSettings;
  private boolean isClosed;

  /** Starts to enforce the retention of the output topics in {@code partitionsByTopic}. */
  RetentionEnforcer(
      EventLoop loop,
      ControlPlane control,
      Map<String, List<TaskId>> partitionsByTopic,
      Function<TaskId, @Nullable Task> tasks) {
    this.loop = loop;
    this.control = control;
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
          control.listTopicSettings(),
          settings -> {
            changedSettings = settings;
            readTimes(partitionsByTopic.keySet().stream().map(this::getEnforcedSettings).toList());
          });
    }
  }

  private TopicSettings getEnforcedSettings(String topic) {
    return keepsPendingDeadLetters(topic)
        ? new TopicSettings(
            topic,
            false,
            TopicSettings.DEFAULT_RETENTION.toMillis(),
            TopicSettings.UNLIMITED,
            false)
        : Objects.requireNonNull(findSettings(topic));
  }

  /** Until an operator changes the topic's settings, only resolved dead letters expire. */
  private boolean keepsPendingDeadLetters(String topic) {
    return topic.equals(Pipeline.DEAD_LETTER_TOPIC)
        && Objects.requireNonNull(changedSettings).stream()
            .noneMatch(settings -> settings.topic().equals(topic));
  }

  private void readTimes(List<TopicSettings> topics) {
    List<Long> retentionsMs =
        Stream.concat(
                topics.stream().map(TopicSettings::retentionMs),
                Stream.of(GroupRecord.INACTIVITY_TIMEOUT.toMillis()))
            .distinct()
            .toList();
    loop.whenSucceeded(
        control.readRetentionTimes(retentionsMs),
        timesMs -> {
          // The answer does not reflect this worker's latest sample yet.
          long wallTimeMs = loop.getWallTimeMs();
          timesByRetentionMs.clear();
          for (int index = 0; index < timesMs.size(); index++) {
            timesByRetentionMs.put(
                retentionsMs.get(index), Math.min(timesMs.get(index), wallTimeMs));
          }
          enforceTopics(new ArrayDeque<>(topics));
        });
  }

  private long getTimeMs(long retentionMs) {
    return Objects.requireNonNull(timesByRetentionMs.get(retentionMs));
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
          control.findUnreadOffsets(
              settings.topic(), partitions, getTimeMs(GroupRecord.INACTIVITY_TIMEOUT.toMillis())),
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
      try {
        isComplete &= deleteExpired(settings, partitions.get(index), unreadOffsets.get(index));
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

  private boolean deleteExpired(TopicSettings settings, int partition, long unreadOffset) {
    OutputPartition output = findOutput(settings, partition);
    if (output == null) {
      return true;
    }
    long endOffset = unreadOffset;
    if (keepsPendingDeadLetters(settings.topic())) {
      Task task = Objects.requireNonNull(tasks.apply(getPartitions(settings).get(partition)));
      var states = new DeadLetterStates(task.createStateView());
      endOffset = Math.min(endOffset, deadLetters.findResolvedEnd(output, states));
    }
    return output.deleteExpired(createLimits(settings, endOffset));
  }

  private @Nullable OutputPartition findOutput(TopicSettings settings, int partition) {
    Task task = tasks.apply(getPartitions(settings).get(partition));
    return task != null && task.isRunning() && task.getStore().isWritable()
        ? task.getOutputs().findPartition(settings.topic())
        : null;
  }

  private List<TaskId> getPartitions(TopicSettings settings) {
    return Objects.requireNonNull(partitionsByTopic.get(settings.topic()));
  }

  private OutputPartition.RetentionLimits createLimits(TopicSettings settings, long unreadOffset) {
    return new OutputPartition.RetentionLimits(
        getTimeMs(settings.retentionMs()) - settings.retentionMs(),
        settings.retentionBytes(),
        unreadOffset);
  }
}
