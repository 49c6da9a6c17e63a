package dev.ebb.benchmarks.generator;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;

/**
 * Where generators agree on the start of the load, once each has sent its preload. The first one
 * tells the others how long is left, so their machines' clocks need not agree.
 */
public record Rendezvous(InetSocketAddress address) {
  private static final Duration START_DELAY = Duration.ofSeconds(3);
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final int ROUND_TRIP_COUNT = 8;

  /** Parses {@code HOST:PORT}. */
  public static Rendezvous parse(String text) {
    URI uri = URI.create("//" + text);
    if (uri.getPort() < 0) {
      throw new IllegalArgumentException("expected HOST:PORT, but got '" + text + "'");
    }
    return new Rendezvous(new InetSocketAddress(uri.getHost(), uri.getPort()));
  }

  /** Waits for all generators, and returns the start time by this machine's clock. */
  public Instant awaitStartTime(Generator.Slice slice) throws IOException, InterruptedException {
    return slice.index() == 0 ? announceStartTime(slice.count() - 1) : fetchStartTime();
  }

  private Instant announceStartTime(int followerCount) throws IOException {
    var followers = new ArrayList<Socket>();
    try (var server = new ServerSocket(address.getPort(), followerCount)) {
      server.setSoTimeout((int) TIMEOUT.toMillis());
      while (followers.size() < followerCount) {
        followers.add(server.accept());
      }
    }
    Instant startTime = Instant.now().plus(START_DELAY);
    for (Socket follower : followers) {
      try (follower) {
        while (follower.getInputStream().read() >= 0) {
          long remainingNanos = Instant.now().until(startTime).toNanos();
          byte[] answer = ByteBuffer.allocate(Long.BYTES).putLong(remainingNanos).array();
          follower.getOutputStream().write(answer);
        }
      }
    }
    return startTime;
  }

  /** Trusts the answer with the shortest round trip, whose error is at most half of that. */
  private Instant fetchStartTime() throws IOException, InterruptedException {
    Instant startTime = Instant.MIN;
    Duration shortestRoundTrip = TIMEOUT;
    try (Socket socket = connect()) {
      var input = new DataInputStream(socket.getInputStream());
      for (int i = 0; i < ROUND_TRIP_COUNT; i++) {
        Instant sendTime = Instant.now();
        socket.getOutputStream().write(0);
        long remainingNanos = input.readLong();
        Duration roundTrip = sendTime.until(Instant.now());
        if (roundTrip.compareTo(shortestRoundTrip) < 0) {
          shortestRoundTrip = roundTrip;
          startTime = sendTime.plus(roundTrip.dividedBy(2)).plusNanos(remainingNanos);
        }
      }
    }
    return startTime;
  }

  private Socket connect() throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (true) {
      try {
        return new Socket(address.getAddress(), address.getPort());
      } catch (ConnectException failure) {
        if (Instant.now().isAfter(deadline)) {
          throw new IOException("no generator listens at --rendezvous " + address, failure);
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }
}
