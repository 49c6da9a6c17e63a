package dev.ebb.cluster.metadata;

import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a version's code shows about one of its stages. It is stored, so that the next deploy need
 * not load that code.
 *
 * @param inputs excludes the updates of tables
 * @param isBuffering whether it can take a record in one version, and emit it in a later one
 * @param createdStates in a version of release 0.5.0 or earlier, the expressions by which its calls
 *     form the names of states, each in the form of {@link Layout.StateDescriptor#formatName}
 * @param declaresAllStates false in such a version, whose calls may use any state
 */
public record StageOutline(
    List<Input> inputs,
    boolean isBuffering,
    List<String> createdStates,
    @Since(Revision.V6) boolean declaresAllStates) {
  /**
   * An edge into a stage.
   *
   * @param stageIndex the upstream stage in {@link Layout#stages}
   * @param linkIndex the edge in {@link Layout#links}, or null if it stays within a task
   */
  public record Input(int stageIndex, @Nullable Integer linkIndex) {}
}
