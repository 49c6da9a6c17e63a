package dev.ebb.sql;

import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.sql.plan.Plan;

/** Runs the {@link Plan} of a script. */
public final class SqlPipeline implements PipelineDefinition {
  @Override
  public String getName() {
    return "sql";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    // The command line compares this hash with that of the script that a node restarts with.
    parameters.getString("script-hash");
    byte[] plan =
        parameters
            .getFile("plan")
            .orElseThrow(() -> new IllegalArgumentException("give the script with --sql"));
    addStages(pipeline, Plan.decode(plan));
  }

  public static void addStages(Pipeline pipeline, Plan plan) {
    // A dead letter would drop half of a change, and its key would then stay wrong.
    pipeline.stopOnException();
    var inputs = new InputStreams(pipeline, plan);
    plan.inserts().forEach(insert -> new InsertBuilder(pipeline, insert, inputs).addStages());
  }
}
