package dev.ebb.coordinator.diagnosis;

import dev.ebb.cluster.control.ErrorTypes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The load, the delay, and their causes. Rates are per second, and are means of about 5 s.
 *
 * @param offeredRate the rate at which producers created the latest admitted records; it exceeds
 *     the admitted rate while they are throttled
 * @param offeredRateAgeMs how long ago the producers had that rate. Their later records are unknown
 *     while they have a backlog.
 * @param delayMs what clients see now: the p99 of the latest outputs with the waits of clients, or
 *     the age of {@code oldestRecord} if that is higher; null if there is neither
 * @param oldestRecord null unless a record has waited for longer than the latency limit
 * @param stages in the pipeline's order
 * @param hotKeys each chain's highest by time and by records
 * @param keyLimit why more workers cannot raise the rate, or null unless one key limits it
 * @param deadLetterGroups the largest first
 */
public record Diagnosis(
    double offeredRate,
    long offeredRateAgeMs,
    double admittedRate,
    @Nullable Long delayMs,
    @Nullable WaitingRecord oldestRecord,
    List<StageLoad> stages,
    List<HotKey> hotKeys,
    @Nullable String keyLimit,
    List<DeadLetterGroup> deadLetterGroups) {
  public static final Diagnosis EMPTY =
      new Diagnosis(0, 0, 0, null, null, List.of(), List.of(), null, List.of());

  /** A record whose outputs have not left yet, and a phrase for where it waits. */
  public record WaitingRecord(long ageMs, String location) {}

  /** The execution time of a stage, with its state accesses and the encoding of its outputs. */
  public record StageLoad(String chain, String stage, double cores) {}

  /**
   * A sampled estimate for one key.
   *
   * @param key null for a reader without the right to read state
   * @param recordShare of the chain's records
   * @param timeShare of the chain's execution time
   */
  public record HotKey(
      String chain,
      String task,
      int node,
      @Nullable String key,
      double rate,
      double cores,
      double recordShare,
      double timeShare,
      boolean limitsRate) {}

  /**
   * The dead letters that one stage has written for one type of error, replayed or not.
   *
   * @param error see {@link ErrorTypes}
   */
  public record DeadLetterGroup(String stage, String error, long count, String replayCommand) {
    static DeadLetterGroup create(String stage, String error, long count) {
      String errorOption = error.equals(ErrorTypes.OTHER) ? "" : " --error=" + quoteArgument(error);
      return new DeadLetterGroup(
          stage,
          error,
          count,
          "ebb dead-letters replay --stage=" + quoteArgument(stage) + errorOption);
    }

    private static String quoteArgument(String text) {
      return text.matches("[\\w.-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
    }
  }
}
