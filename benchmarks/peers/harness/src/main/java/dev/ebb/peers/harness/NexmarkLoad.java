package dev.ebb.peers.harness;

import dev.ebb.peers.common.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** One process that generates and checks a Nexmark query. */
record NexmarkLoad(Settings settings, long seed, int rate, Processes clients) implements Load {
  @Override
  public Map<String, String> createParameters(Path directory) {
    return Map.of();
  }

  /** A query starts without state. */
  @Override
  public void sendPreload(String bootstrap) {}

  @Override
  public List<Processes.Child> startClients(String bootstrap, long startMs) throws IOException {
    List<String> command =
        Installation.createJavaCommand(
            "nexmark",
            "Client",
            List.of(),
            bootstrap,
            settings.getString("parameter.query"),
            Long.toString(seed),
            Integer.toString(rate),
            settings.getString("warm-up-seconds"),
            settings.getString("timed-seconds"),
            Long.toString(startMs));
    return List.of(clients.startProcess("check", command));
  }
}
