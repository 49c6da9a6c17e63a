package dev.ebb.cli.provision;

import dev.ebb.cluster.NodeId;
import java.io.IOException;
import java.time.Duration;

/** Runs an operator's shell commands, with the node's id in {@code EBB_NODE_ID}. */
record CommandLauncher(String startCommand, String stopCommand, Duration timeout)
    implements WorkerLauncher {
  @Override
  public void startWorker(NodeId node) throws IOException, InterruptedException {
    runCommand("--start-command", startCommand, node);
  }

  @Override
  public Call prepareStop(NodeId node) {
    return () -> runCommand("--stop-command", stopCommand, node);
  }

  @Override
  public boolean acceptsAnyId() {
    return false;
  }

  /** Errors name the option and not the command, which may hold a secret. */
  private void runCommand(String optionName, String command, NodeId node)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", command)
            .redirectOutput(ProcessBuilder.Redirect.INHERIT)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("EBB_NODE_ID", Integer.toString(node.value()));
    Process process = builder.start();
    process.getOutputStream().close();
    if (!process.waitFor(timeout)) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
      throw new IOException(optionName + " has not exited within " + timeout.toSeconds() + " s");
    }
    if (process.exitValue() != 0) {
      throw new IOException(optionName + " exited with code " + process.exitValue());
    }
  }
}
