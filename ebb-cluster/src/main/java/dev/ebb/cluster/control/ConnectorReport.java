package dev.ebb.cluster.control;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of a connector.
 *
 * @param lagRecords the records that its partitions have yet to copy
 * @param copiedRecords the records that it has copied since its previous report
 * @param problem the most serious one, or null
 */
public record ConnectorReport(
    String name, long revision, long lagRecords, long copiedRecords, @Nullable Problem problem) {
  /**
   * Why a connector, or one of its partitions, does not copy. {@code message} has no credential.
   */
  public record Problem(Severity severity, String message) {
    public static final Comparator<Problem> SEVERITY_ORDER =
        Comparator.comparing(Problem::severity);
  }

  /** In ascending order. */
  public enum Severity {
    /** It may pass without an operator. */
    RETRYING,
    FAILED,
    /** The command's options cannot apply. */
    REFUSED
  }
}
