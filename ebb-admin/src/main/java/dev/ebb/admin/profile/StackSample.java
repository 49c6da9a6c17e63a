package dev.ebb.admin.profile;

import java.util.List;

/**
 * The time that a worker's threads have spent in one stack.
 *
 * @param frames from the outermost method of the pipeline inwards; empty for the engine's own work
 */
record StackSample(List<Frame> frames, long nanos) {
  /** A method, as its qualified name. {@code isOwn} if it is in the pipeline's jar. */
  record Frame(String method, boolean isOwn) {}
}
