package dev.ebb.cli.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.NodeId;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandLauncherTest {
  private static final NodeId NODE = new NodeId(7);

  @Test
  void passesTheNodeIdToBothCommands(@TempDir Path directory) throws Exception {
    String file = "'" + directory + "'/worker-$EBB_NODE_ID";
    var launcher = new CommandLauncher("touch " + file, "rm " + file, Duration.ofMinutes(1));

    launcher.startWorker(NODE);
    assertThat(directory.resolve("worker-7")).exists();
    launcher.prepareStop(NODE).run();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void reportsAnExitCodeAndATimeout() {
    assertThatThrownBy(
            () -> new CommandLauncher("exit 3", "", Duration.ofMinutes(1)).startWorker(NODE))
        .hasMessage("--start-command exited with code 3");
    assertThatThrownBy(
            () ->
                new CommandLauncher("", "exec sleep 60", Duration.ofSeconds(1))
                    .prepareStop(NODE)
                    .run())
        .hasMessage("--stop-command has not exited within 1 s");
  }
}
