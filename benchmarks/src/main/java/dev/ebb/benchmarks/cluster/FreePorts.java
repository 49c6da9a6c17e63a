package dev.ebb.benchmarks.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused ports on the loopback interface. */
public final class FreePorts {
  // Above the ports that 'ebb local' chooses for coordinators, and below the ephemeral ports.
  private static final int MIN_PORT = 17_000;
  private static final int MAX_PORT = 30_000;
  private static final int MAX_ATTEMPTS = 100;

  private FreePorts() {}

  /** Returns the first of {@code count} consecutive ports that are free now. */
  public static int findRange(int count) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - count);
      if (IntStream.range(first, first + count).allMatch(FreePorts::isFree)) {
        return first;
      }
    }
    throw new IOException("found no " + count + " consecutive free ports");
  }

  private static boolean isFree(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException _) {
      return false;
    }
  }
}
