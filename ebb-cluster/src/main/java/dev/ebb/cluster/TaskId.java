package dev.ebb.cluster;

/** One shard of one chain: the unit of placement, checkpoint, migration and recovery. */
public record TaskId(int chain, int shard) implements Comparable<TaskId> {
  @Override
  public int compareTo(TaskId other) {
    return chain != other.chain
        ? Integer.compare(chain, other.chain)
        : Integer.compare(shard, other.shard);
  }

  @Override
  public String toString() {
    return "task-" + chain + "-" + shard;
  }
}
