package dev.ebb.cluster.metadata;

import dev.ebb.api.codec.Codec;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.cluster.metadata.compat.LegacyLayoutCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One version of the pipeline that a cluster runs. Hashes name content in the object store.
 *
 * @param fileHashes for each parameter that the pipeline reads as a file, the hash of that file
 * @param previousHash the previous version in the form of {@link #CODEC}, or null for version 1
 */
public record Deployment(
    String pipelineName,
    String jarHash,
    Map<String, String> parameters,
    Map<String, String> fileHashes,
    boolean isChainingEnabled,
    @Nullable String previousHash,
    Layout layout) {
  public static final Codec<Deployment> CODEC =
      new VersionedCodec<>(
          "deployment",
          2,
          Deployment.class,
          Map.of(1, LegacyLayoutCodec.createDeploymentCodec()::decode));

  /** The largest encoded size. A Raft entry must hold it. */
  public static final int MAX_BYTES = 1 << 20;

  /** A chain's place in the pipeline's graph. */
  public record ChainDescriptor(
      List<String> stageNames, int shardCount, boolean isSource, List<Integer> downstreamChains) {}

  /** Returns a deployment that has only what coordinators and planners read. */
  public static Deployment ofChains(String pipelineName, List<ChainDescriptor> chains) {
    return new Deployment(
        pipelineName,
        "",
        Map.of(),
        Map.of(),
        true,
        null,
        new Layout(1, chains, List.of(), List.of()));
  }

  public Deployment withLayout(Layout newLayout) {
    return new Deployment(
        pipelineName, jarHash, parameters, fileHashes, isChainingEnabled, previousHash, newLayout);
  }

  public int getVersion() {
    return layout.version();
  }

  /** See {@link Layout#hasLegacyForm}. */
  public boolean hasLegacyForm() {
    return layout.hasLegacyForm(getVersion());
  }

  /** See {@link Layout#chains}. */
  public List<ChainDescriptor> chains() {
    return layout.chains();
  }

  /** Returns every task, in ascending order. */
  public List<TaskId> listTasks() {
    var tasks = new ArrayList<TaskId>();
    for (int chain = 0; chain < chains().size(); chain++) {
      for (int shard = 0; shard < layout.getShardCount(chain); shard++) {
        tasks.add(new TaskId(chain, shard));
      }
    }
    return tasks;
  }
}
