package dev.ebb.peers.flink;

import dev.ebb.peers.common.Settings;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.flink.runtime.taskexecutor.TaskManagerRunner;

/** A TaskManager. Arguments: the settings file, and the worker's index. */
public final class Worker {
  private Worker() {}

  public static void main(String[] args) throws IOException {
    TaskManagerRunner.runTaskManagerProcessSecurely(
        FlinkConfigurations.createConfiguration(Settings.readFile(Path.of(args[0]))));
  }
}
