package dev.ebb.cluster.control;

import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import java.util.Comparator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of a connector.
 *
 * @param lagRecords the records that its partitions have yet to copy
 * @param copiedRecords the records that it has copied since its previous report
 * @param skippedRecords the offsets that it has passed since then with a loss
 * @param problem the most serious one, or null
 */
public record ConnectorReport(
    String name,
    long revision,
    long lagRecords,
    long copiedRecords,
    @Since(Revision.V6) long skippedRecords,
    @Nullable Problem problem) {
  /**
   * Why a connector, or one of its partitions, does not copy. {@code message} has no credential.
   */
  public record Problem(Severity severity, String message) {
    public static final Comparator<Problem> SEVERITY_ORDER =
        Comparator.comparing(Problem::severity);

    private static final Pattern REJECTION_REASON =
        Pattern.compile("(, or skip it with --skip \\d+:\\d+): .*", Pattern.DOTALL);

    /** Returns the problem of a sink whose {@code target} rejects a record of {@code topic}. */
    public static Problem createRejection(
        String target, String topic, String recordId, String reason) {
      return new Problem(
          Severity.FAILED,
          "'%s' rejects record %s of '%s'; make it accept the record, or skip it with --skip %s: %s"
              .formatted(target, recordId, topic, recordId, reason));
    }

    /**
     * Returns the form for those who may not read records, which a rejection's reason can quote.
     */
    public Problem withoutReason() {
      return new Problem(severity, REJECTION_REASON.matcher(message).replaceFirst("$1"));
    }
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
