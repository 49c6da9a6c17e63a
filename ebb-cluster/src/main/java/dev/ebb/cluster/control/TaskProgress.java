package dev.ebb.cluster.control;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a task has come in its sources, its outputs and event time. It serves the status and the
 * metrics.
 *
 * @param loadingTables the tables whose copy in the task is incomplete, or that it feeds from a
 *     source that has not caught up since its start. Null until the task has read its state.
 * @param rowRequests for the copies that an accepted loss has left incomplete
 */
public record TaskProgress(
    List<Source> sources,
    List<StageWatermark> watermarks,
    List<Output> outputs,
    List<Counters.Count> counts,
    @Nullable List<String> loadingTables,
    List<RowRequest> rowRequests) {
  public static final TaskProgress EMPTY =
      new TaskProgress(List.of(), List.of(), List.of(), List.of(), null, List.of());

  TaskProgress clearNewRecords() {
    var totals = new ArrayList<Output>(outputs.size());
    for (Output output : outputs) {
      totals.add(new Output(output.topic, output.totalRecords, 0));
    }
    return new TaskProgress(sources, watermarks, totals, counts, loadingTables, rowRequests);
  }

  /** The records that the task has written to {@code topic}, in all and since its last report. */
  public record Output(String topic, long totalRecords, long newRecords) {}

  /**
   * One upstream partition that a connector copies into the task.
   *
   * @param name the upstream topic
   * @param silenceMs the time since the connector's last report
   * @param lagMs the time since the task last had all of the partition's records, or null if it
   *     never had
   */
  public record Source(
      long id, String name, int partition, long lagRecords, long silenceMs, @Nullable Long lagMs) {}

  /**
   * The watermark of a stage that tracks or uses event time, or lies between two such stages.
   *
   * @param tracker null unless the stage derives the watermark of an input partition
   * @param isAwaited false if the stage's input is idle, or seems to have a wrong clock
   */
  public record StageWatermark(
      String stage, long timeMs, @Nullable Tracker tracker, boolean isAwaited) {}

  /**
   * A stage that tracks event time.
   *
   * @param readerIndexes the indexes of the stages whose windows or timers follow its watermark
   * @param hasStarted whether the partition has had a record or a connector, or may do without
   * @param recovery null unless the partition waits for producers that it has held back
   */
  public record Tracker(
      long maxDisorderMs,
      List<Integer> readerIndexes,
      boolean hasStarted,
      @Nullable Recovery recovery) {}

  /**
   * A partition's wait for its producers.
   *
   * @param producerCount the known producers that have not caught up
   * @param lagMs the age of the oldest record that may be outstanding
   * @param timeoutMs the time after which it gives up on those that stay silent
   */
  public record Recovery(int producerCount, long lagMs, long timeoutMs) {}
}
