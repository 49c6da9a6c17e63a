package dev.ebb.faults.nemesis;

/** The faults, with their relative frequencies. */
public enum FaultKind {
  KILL_WORKER(3),
  KILL_LEADER(2),
  KILL_MIGRATION_SOURCE(3),
  KILL_MIGRATION_TARGET(3),
  KILL_LEADER_IN_MIGRATION(2),
  KILL_TWO(2),
  KILL_ALL(1),
  /** Kills or terminates a coordinator while another is down. The two must elect a leader. */
  RESTART_WITHOUT_COORDINATOR(2),
  /** Removes a running or a killed coordinator, and adds it again with no files. */
  REPLACE_COORDINATOR(2),
  /** Removes two coordinators, and adds them again with no Raft logs. */
  REGROW_COORDINATORS(1),
  /** Deletes all Raft logs, and runs {@code ebb recover}. One of them may return afterwards. */
  RECOVER_METADATA(1),
  /** Runs {@code ebb drain}, and cancels it after another fault. */
  DRAIN(2),
  /** Drains a node by SIGTERM. In half of the cases another node is killed meanwhile. */
  TERMINATE(3),
  PAUSE_WORKER(2),
  PAUSE_LEADER(2),
  PAUSE_IN_MIGRATION(3),
  /** Separates a worker from the other nodes, but not from the clients. */
  ISOLATE_WORKER(2),
  ISOLATE_LEADER(2),
  ISOLATE_IN_MIGRATION(2),
  /**
   * Separates a worker without a coordinator from all nodes but the leader, until it is replaced.
   */
  ISOLATE_FROM_PEERS(1),
  /** Drops either all that a node sends to the other nodes, or all that it receives from them. */
  PARTITION_ONE_WAY(2),
  /** Blocks a random subset of the links, so that reachability is not transitive. */
  PARTITION_RANDOM_LINKS(2),
  /** Lets a worker receive requests, and loses its responses. */
  DROP_CLIENT_RESPONSES(1),
  RESET_CONNECTIONS(3),
  RESET_IN_MIGRATION(4),
  /** Restarts a node with no files. In half of the cases another node is killed with it. */
  EMPTY_DISK(2),
  /** Like {@link #EMPTY_DISK}, with the files that the node had at an earlier kill. */
  OLD_DISK(2),
  /** Leaves one node, or all, with less free space than the log's reserve, or with nearly none. */
  FULL_DISK(2),
  STORE_OUTAGE(1);

  private final int weight;

  FaultKind(int weight) {
    this.weight = weight;
  }

  int getWeight() {
    return weight;
  }

  boolean needsMigration() {
    return name().contains("MIGRATION");
  }

  /** Returns whether a healthy cluster must resume processing while this fault still lasts. */
  boolean allowsFailover() {
    return switch (this) {
      case KILL_TWO,
          KILL_ALL,
          RESTART_WITHOUT_COORDINATOR,
          REPLACE_COORDINATOR,
          REGROW_COORDINATORS,
          RECOVER_METADATA,
          DRAIN,
          TERMINATE,
          PARTITION_RANDOM_LINKS,
          DROP_CLIENT_RESPONSES,
          RESET_CONNECTIONS,
          RESET_IN_MIGRATION,
          EMPTY_DISK,
          OLD_DISK,
          FULL_DISK,
          STORE_OUTAGE ->
          false;
      default -> true;
    };
  }

  boolean needsHealthyCluster() {
    // A process that is starting exits if it cannot reach the store.
    return this == STORE_OUTAGE
        || this == RESTART_WITHOUT_COORDINATOR
        || this == REPLACE_COORDINATOR
        || this == REGROW_COORDINATORS
        || this == RECOVER_METADATA
        || this == DRAIN;
  }

  boolean losesData() {
    return this == EMPTY_DISK || this == OLD_DISK || this == REPLACE_COORDINATOR;
  }
}
