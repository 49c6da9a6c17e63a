package dev.ebb.runtime.operator;

import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.graph.Speculation;
import dev.ebb.runtime.graph.StageGraph;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Confines the failures of the speculative calls that start a stalled task's remote reads. */
public final class ReadAhead {
  private static final Logger LOG = LoggerFactory.getLogger(ReadAhead.class);

  private ReadAhead() {}

  /**
   * Runs {@code calls} of {@code graph}'s stages to start their remote reads. If one throws an
   * error, {@code undoCall} runs, and the graph no longer reads ahead. If the record is at fault,
   * its real call fails too.
   *
   * @throws Speculation.AbandonedError if a call was abandoned, also if it has caught that error
   */
  public static void runCalls(StageGraph graph, Runnable calls, Runnable undoCall) {
    try (var _ = Speculation.begin(graph)) {
      calls.run();
    } catch (Error e) {
      if (!isHarmless(e)) {
        throw e;
      }
      undoCall.run();
      graph.disableReadAhead();
      LOG.warn(
          "Remote reads no longer overlap, since a call failed when it ran ahead of its state",
          UserCode.copyFailure(e));
    }
    if (graph.hasAbandonedCall()) {
      throw new Speculation.AbandonedError();
    }
  }

  /** Returns whether the engine's data is intact after {@code failure} of a speculative call. */
  static boolean isHarmless(Error failure) {
    return !(failure instanceof VirtualMachineError && CallGuard.hasInterruptedEngine(failure));
  }
}
