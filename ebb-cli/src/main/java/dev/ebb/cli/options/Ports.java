package dev.ebb.cli.options;

import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;

/** Checks and chooses port numbers. */
public final class Ports {
  private static final int MAX_PORT = 65_535;

  /** Below the ephemeral ports, which any outgoing connection or listener on port 0 may take. */
  private static final int MIN_CHOSEN_PORT = 10_000;

  private static final int MAX_CHOSEN_PORT = 16_000;
  private static final List<DatagramSocket> RESERVATIONS = new CopyOnWriteArrayList<>();

  private Ports() {}

  /**
   * Returns an unused TCP port of the loopback interface. This process holds the UDP port of the
   * same number until it exits, so that no other cluster chooses the port before a node listens.
   */
  public static int reserveFreePort() {
    return ThreadLocalRandom.current()
        .ints(MAX_CHOSEN_PORT - MIN_CHOSEN_PORT, MIN_CHOSEN_PORT, MAX_CHOSEN_PORT)
        .filter(Ports::tryReserve)
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigurationException(
                    "found no free port in %d..%d".formatted(MIN_CHOSEN_PORT, MAX_CHOSEN_PORT)));
  }

  /** Throws unless {@code port} is a port number of at least {@code minPort}. */
  public static void checkRange(String optionName, int port, int minPort) {
    if (port < minPort || port > MAX_PORT) {
      throw new ConfigurationException(
          "%s must be in %d..%d, but is %d".formatted(optionName, minPort, MAX_PORT, port));
    }
  }

  private static boolean tryReserve(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
