package dev.ebb.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class LocalPeersTest {
  private static final InetAddress HOST = InetAddress.getLoopbackAddress();

  @Test
  void trustsAnOwnSocketUntilItIsClosed() throws IOException {
    try (var listener = new ServerSocket(0, 1, HOST)) {
      var server = new InetSocketAddress(HOST, listener.getLocalPort());
      InetSocketAddress peer;
      try (var client = new Socket(HOST, server.getPort())) {
        peer = new InetSocketAddress(HOST, client.getLocalPort());
        assertThat(LocalPeers.isTrusted(server, peer)).isTrue();
        client.shutdownOutput();
        assertThat(LocalPeers.isTrusted(server, peer)).isTrue();
      }

      assertThat(LocalPeers.isTrusted(server, peer)).isFalse();
    }
  }

  @Test
  void doesNotTakeAListenerForThePeer() throws IOException {
    try (var listener = new ServerSocket(0, 1, HOST)) {
      var peer = new InetSocketAddress(HOST, listener.getLocalPort());

      assertThat(LocalPeers.isTrusted(new InetSocketAddress(HOST, 1), peer)).isFalse();
    }
  }
}
