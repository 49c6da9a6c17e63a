package dev.ebb.worker.execution;

import dev.ebb.api.Stage;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The earlier versions that have sent a task's handoffs. With event time, a record whose key has
 * changed keeps its sender's key, which only that version's code can select.
 */
public final class SenderVersions {
  private final PipelineVersions versions;
  private final Map<Integer, Topology> topologiesByVersion = new HashMap<>();
  private final Set<Integer> neededVersions = new HashSet<>();
  private long blockNumber = -1;
  private int receiverVersion;
  private int scannedInputCount;

  SenderVersions(PipelineVersions versions) {
    this.versions = versions;
  }

  public static boolean hasEarlierSender(Block block, int version) {
    return version > 1
        && block.inputs().stream()
            .anyMatch(input -> input instanceof Input.Slice slice && slice.version() < version);
  }

  /** Returns null unless the latest {@link #loadVersions} has found {@code version}. */
  @Nullable Topology findTopology(int version) {
    return topologiesByVersion.get(version);
  }

  /**
   * Returns whether the senders of {@code block} are loaded, and otherwise starts that. The loaded
   * {@code version} runs the block.
   */
  boolean loadVersions(Block block, int version, int coreIndex) {
    if (block.number() != blockNumber || version != receiverVersion) {
      blockNumber = block.number();
      receiverVersion = version;
      scannedInputCount = 0;
      neededVersions.clear();
    }
    for (; scannedInputCount < block.inputs().size(); scannedInputCount++) {
      if (block.inputs().get(scannedInputCount) instanceof Input.Slice slice
          && slice.version() < version) {
        neededVersions.add(slice.version());
      }
    }
    topologiesByVersion.clear();
    Topology receiver = neededVersions.isEmpty() ? null : versions.findTopology(version, coreIndex);
    if (receiver == null || receiver.graph().getStages().stream().noneMatch(Stage::usesEventTime)) {
      return true;
    }
    boolean isComplete = true;
    for (int needed : neededVersions) {
      Topology topology = versions.findSenderTopology(needed, coreIndex);
      if (topology != null) {
        topologiesByVersion.put(needed, topology);
      }
      isComplete &= topology != null || versions.isUnloadable(needed);
    }
    return isComplete;
  }
}
