package dev.ebb.state;

import dev.ebb.cluster.io.ObjectRange;
import java.util.List;

/**
 * What a checkpoint keeps of a task's store.
 *
 * @param runs oldest first
 * @param workingSet copies of hot entries, which only speed up a recovery
 */
public record StoredState(List<RunFile> runs, List<ObjectRange> workingSet) {}
