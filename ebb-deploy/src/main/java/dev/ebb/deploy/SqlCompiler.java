package dev.ebb.deploy;

import dev.ebb.runtime.schema.Change;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a SQL script into the plan that the pipeline of {@code ebb-sql.jar} runs. Its provider
 * is in a jar of its own, which a process loads only while it compiles.
 */
public interface SqlCompiler {
  /** A plan, and what it means for the statements of the current one. */
  record Result(byte[] plan, List<Change> changes) {}

  /** Its message is {@code FILE:LINE:COLUMN: cause}. */
  final class RefusedScriptException extends RuntimeException {
    public RefusedScriptException(String message) {
      super(message);
    }
  }

  /**
   * Compiles {@code script}, whose lines end in LF, for the deployment number {@code version}.
   *
   * @param currentPlan null unless the cluster runs a script
   * @throws RefusedScriptException also for an edit that the current state does not fit
   */
  Result compileScript(String fileName, String script, byte @Nullable [] currentPlan, int version);

  String explainPlan(byte[] plan);
}
