package dev.ebb.cli.training;

import dev.ebb.cli.Main;
import dev.ebb.cli.options.Failures;
import dev.ebb.cluster.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs three nodes in this JVM through a start, some load and a drain, while the JVM records what
 * they load. The only argument is an empty directory.
 */
public final class TrainingRun {
  private static final String HOST = "127.0.0.1";
  private static final int CLUSTER_SIZE = 3;
  private static final List<String> WORKLOAD = List.of("--seed=1", "--trucks=2000");
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(3);

  private final Path directory;
  private final Path fencesFile;
  private final int kafkaPort = findFreePort();
  private final int httpPort = findFreePort();

  private TrainingRun(Path directory) {
    this.directory = directory;
    fencesFile = directory.resolve("fences.geojson");
  }

  public static void main(String[] arguments) {
    try {
      S3Training.sendRequests();
      new TrainingRun(Path.of(arguments[0])).runCluster();
    } catch (IOException | InterruptedException | RuntimeException failure) {
      Failures.halt(failure);
    }
    Runtime.getRuntime().halt(0); // An exit would wait for the nodes to drain.
  }

  private void runCluster() throws IOException, InterruptedException {
    runCommand(WORKLOAD, "bench", "fences", "--output=" + fencesFile);
    String coordinators =
        IntStream.rangeClosed(1, CLUSTER_SIZE)
            .mapToObj(id -> id + "=" + new Address(HOST, findFreePort()))
            .collect(Collectors.joining(","));
    for (int id = 1; id <= CLUSTER_SIZE; id++) {
      startNode(id, coordinators);
    }
    String url = "--url=http://" + new Address(HOST, httpPort);
    String bootstrap = "--bootstrap=" + new Address(HOST, kafkaPort);
    runCommand(
        WORKLOAD, "bench", "run", url, bootstrap, "--rate=30000", "--warm-up=0s", "--duration=15s");
    runCommand(List.of(url), "drain", Integer.toString(CLUSTER_SIZE));
  }

  private void startNode(int id, String coordinators) {
    String[] arguments = {
      "node",
      "--id=" + id,
      "--roles=worker,coordinator",
      "--coordinators=" + coordinators,
      "--port=" + (id == 1 ? kafkaPort : 0),
      "--http-port=" + (id == 1 ? httpPort : 0),
      "--data=" + directory.resolve("node-" + id),
      "--store=" + directory.resolve("store"),
      "--cores=1",
      "--memory=64m",
      "--pipeline=fleet",
      "--param=fences=" + fencesFile,
      "--workers=" + CLUSTER_SIZE,
      "--shards=" + CLUSTER_SIZE
    };
    Thread.ofPlatform().daemon().start(() -> Main.main(arguments));
  }

  private static void runCommand(List<String> options, String... words)
      throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of(System.getProperty("ebb.home") + "/bin/ebb"));
    command.addAll(List.of(words));
    command.addAll(options);
    Process process = new ProcessBuilder(command).inheritIO().start();
    if (!process.waitFor(COMMAND_TIMEOUT) || process.exitValue() != 0) {
      process.destroyForcibly();
      throw new IOException(command + " failed, or exceeded " + COMMAND_TIMEOUT.toSeconds() + " s");
    }
  }

  private static int findFreePort() {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
