package dev.ebb.coordinator.timeline;

/**
 * Something that happened to the cluster, with its reason.
 *
 * @param kind "failure", "recovery", "restart", "election", "deploy", "scaling", or "late" for 10 s
 *     over the latency limit
 */
public record Event(long timeMs, String kind, String description) {
  public static final String FAILURE = "failure";
  public static final String RECOVERY = "recovery";
  public static final String RESTART = "restart";
  public static final String ELECTION = "election";
  public static final String DEPLOY = "deploy";
  public static final String SCALING = "scaling";
  public static final String LATE = "late";
}
