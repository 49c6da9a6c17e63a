package dev.ebb.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A stopped cluster resumes on its coordinators' ports, but their reservations have ended with its
 * supervisor. This process takes them over, so that no concurrent test's cluster chooses them.
 */
final class StoredPorts {
  private static final Pattern PORT = Pattern.compile("\\b\\d{5}\\b");
  private static final List<DatagramSocket> RESERVATIONS = new CopyOnWriteArrayList<>();

  private StoredPorts() {}

  /** Reserves the ports of each cluster in {@code directory}, until this process exits. */
  static void reserveAll(Path directory) {
    if (!Files.isDirectory(directory)) {
      return;
    }
    try (var clusters = Files.newDirectoryStream(directory, "data-*")) {
      for (Path cluster : clusters) {
        Path file = cluster.resolve("cluster.json");
        if (Files.exists(file)) {
          for (MatchResult port : PORT.matcher(Files.readString(file)).results().toList()) {
            reservePort(Integer.parseInt(port.group()));
          }
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void reservePort(int port) throws IOException {
    try {
      RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
    } catch (BindException _) {
      // An earlier stop or the test runner has reserved it.
    }
  }
}
