package dev.ebb.peers.harness;

import dev.ebb.peers.common.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The two halves of {@code ebb bench run}, with a pause after the preload. */
record FleetLoad(Settings settings, Trial.Environment environment, int rate, Processes clients)
    implements Load {
  @Override
  public Map<String, String> createParameters(Path directory)
      throws IOException, InterruptedException {
    String file = directory.resolve("fences.geojson").toString();
    startBench("fences", List.of("fences", "--output", file)).awaitOutput();
    return Map.of("parameter.fences", file);
  }

  @Override
  public void sendPreload(String bootstrap) throws IOException, InterruptedException {
    startClient("preload", bootstrap, "generate", "--phase=preload").awaitOutput();
  }

  @Override
  public List<Processes.Child> startClients(String bootstrap, long startMs) throws IOException {
    String startTime = "--start-time=" + startMs;
    return List.of(
        startClient("load", bootstrap, "generate", "--phase=load", startTime),
        startClient("check", bootstrap, "check", startTime));
  }

  private Processes.Child startClient(String logName, String bootstrap, String... command)
      throws IOException {
    var arguments = new ArrayList<>(List.of(command));
    arguments.addAll(
        List.of(
            "--bootstrap=" + bootstrap,
            "--legs=" + environment.legCount(),
            "--rate=" + rate,
            "--warm-up=" + settings.getInt("warm-up-seconds"),
            "--duration=" + settings.getInt("timed-seconds")));
    return startBench(logName, arguments);
  }

  private Processes.Child startBench(String logName, List<String> arguments) throws IOException {
    var command = new ArrayList<>(List.of(Installation.getLauncher().toString(), "bench"));
    command.addAll(arguments);
    command.addAll(List.of("--seed=" + environment.seed(), "--trucks=" + environment.truckCount()));
    return clients.startProcess(logName, command);
  }
}
