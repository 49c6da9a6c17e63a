package dev.ebb.cluster;

/**
 * The mode in which {@code ebb migrate} runs all nodes of a cluster. They accept no client, run no
 * connector and start no outside call, so that each task becomes idle once its inputs are
 * processed. It then commits a <em>final checkpoint</em>, which needs no log and has no queue.
 */
public final class DataMigration {
  public static final String PROPERTY = "ebb.migration";

  /** Starts the detail of a task's report, which continues with its final checkpoint's name. */
  public static final String FINAL_CHECKPOINT_PREFIX = "migrated to ";

  /** Starts the wait of the status that only an operator can end. */
  public static final String REFUSAL_PREFIX = "the migration cannot finish: ";

  private DataMigration() {}

  public static boolean isActive() {
    return Boolean.getBoolean(PROPERTY);
  }
}
