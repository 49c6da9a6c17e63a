package dev.ebb.peers.flink;

import dev.ebb.peers.common.Settings;
import java.util.List;
import java.util.Map;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;

/** Builds the configuration that all processes of the cluster share. */
final class FlinkConfigurations {
  private static final String HOST = "127.0.0.1";

  private FlinkConfigurations() {}

  static Configuration createConfiguration(Settings settings) {
    String directory = settings.getString("directory");
    int port = settings.getInt("port");
    var configuration = Configuration.fromMap(settings.getSection("flink.").values());
    if (!settings.isEnabled("exactly-once")) {
      configuration.removeConfig(CheckpointingOptions.CHECKPOINTING_INTERVAL);
    }
    List.of(
            "jobmanager.rpc.address",
            "jobmanager.bind-host",
            "taskmanager.host",
            "taskmanager.bind-host",
            "rest.address",
            "rest.bind-address")
        .forEach(name -> configuration.setString(name, HOST));
    Map.of(
            "jobmanager.rpc.port",
            port,
            "rest.port",
            port + 1,
            "execution.target",
            "remote",
            "taskmanager.numberOfTaskSlots",
            settings.getInt("threads"),
            "parallelism.default",
            settings.getInt("threads") * settings.getInt("max-workers"),
            "pipeline.max-parallelism",
            settings.getInt("partitions"),
            "io.tmp.dirs",
            directory,
            "web.tmpdir",
            directory,
            "execution.checkpointing.dir",
            "file://" + directory + "/checkpoints",
            "state.changelog.dstl.dfs.base-path",
            "file://" + directory + "/changelog")
        .forEach((name, value) -> configuration.setString(name, value.toString()));
    return configuration;
  }
}
