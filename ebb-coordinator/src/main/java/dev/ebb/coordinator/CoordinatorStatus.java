package dev.ebb.coordinator;

/**
 * One row of {@code ebb coordinators}.
 *
 * @param state "leader", "follower", "down" or "not added"
 */
public record CoordinatorStatus(int id, String address, String state) {
  public static final String NOT_ADDED = "not added";
}
