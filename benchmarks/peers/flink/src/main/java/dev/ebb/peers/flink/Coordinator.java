package dev.ebb.peers.flink;

import dev.ebb.peers.common.Settings;
import java.nio.file.Path;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** A JobManager that submits the job to itself. Argument: the settings file. */
public final class Coordinator {
  private Coordinator() {}

  public static void main(String[] args) throws Exception {
    Settings settings = Settings.readFile(Path.of(args[0]));
    Configuration configuration = FlinkConfigurations.createConfiguration(settings);
    var cluster = new StandaloneSessionClusterEntrypoint(configuration);
    cluster.startCluster();
    var environment = new StreamExecutionEnvironment(configuration);
    new PipelineJob(settings).addOperators(environment);
    environment.executeAsync(settings.getString("pipeline"));
    cluster.getTerminationFuture().join();
  }
}
