package dev.ebb.cli.sql;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.deploy.PipelineSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a deployment holds a script: as two parameters of the pipeline in {@code ebb-sql.jar}. */
public final class SqlDeployments {
  private static final String PIPELINE_NAME = "sql";
  private static final String PLAN_PARAMETER = "plan";
  private static final String HASH_PARAMETER = "script-hash";

  private SqlDeployments() {}

  public static PipelineSource createSource(
      SqlScript script, Path planFile, boolean isChainingEnabled) throws IOException {
    return new PipelineSource(
        SqlJars.findRuntimeJar(),
        PIPELINE_NAME,
        Map.of(PLAN_PARAMETER, planFile.toString(), HASH_PARAMETER, script.computeHash()),
        isChainingEnabled);
  }

  /** Returns null unless {@code deployment} runs a script. */
  public static byte @Nullable [] findPlan(
      Deployment deployment, PipelineSource.ContentReader reader) throws IOException {
    String hash = deployment.fileHashes().get(PLAN_PARAMETER);
    return hash != null && deployment.parameters().containsKey(HASH_PARAMETER)
        ? reader.getContent(hash)
        : null;
  }

  /**
   * Returns whether {@code next} only edits the script of {@code current}. The compiler has then
   * checked every edit, and one that it accepts may give later records other keys.
   */
  public static boolean isEdit(Deployment current, Deployment next) {
    return current.parameters().containsKey(HASH_PARAMETER)
        && current.pipelineName().equals(PIPELINE_NAME)
        && current.jarHash().equals(next.jarHash());
  }

  /** It compiles nothing, so a restart is quick, and works with any later release. */
  public static boolean runsScript(Deployment deployment, SqlScript script) {
    return script.computeHash().equals(deployment.parameters().get(HASH_PARAMETER));
  }
}
