package dev.ebb.peers.harness;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The generator and the checker of a pipeline. A client exits with 0 only if all is correct. */
interface Load {
  /** Returns the settings {@code parameter.*}, whose files it writes to {@code directory}. */
  Map<String, String> createParameters(Path directory) throws IOException, InterruptedException;

  void sendPreload(String bootstrap) throws IOException, InterruptedException;

  /** Starts the processes whose output makes a {@link ClientReport}. */
  List<Processes.Child> startClients(String bootstrap, long startMs) throws IOException;
}
