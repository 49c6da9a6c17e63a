package dev.ebb.cluster.metadata;

import dev.ebb.cluster.TaskId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The pipeline that the cluster runs. Hashes name content in the object store.
 *
 * @param fileHashes for each parameter that the pipeline reads as a file, the hash of that file
 * @param chains in topological order; a task's chain number indexes this list
 */
public record Deployment(
    String pipelineName,
    String jarHash,
    Map<String, String> parameters,
    Map<String, String> fileHashes,
    boolean isChainingEnabled,
    List<ChainDescriptor> chains) {
  /** A chain's place in the pipeline's graph. */
  public record ChainDescriptor(
      List<String> stageNames, int shardCount, boolean isSource, List<Integer> downstreamChains) {}

  /** Returns every task, in ascending order. */
  public List<TaskId> listTasks() {
    var tasks = new ArrayList<TaskId>();
    for (int chain = 0; chain < chains.size(); chain++) {
      for (int shard = 0; shard < chains.get(chain).shardCount(); shard++) {
        tasks.add(new TaskId(chain, shard));
      }
    }
    return tasks;
  }
}
