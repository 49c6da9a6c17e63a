package dev.ebb.benchmarks.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  @Test
  void neverReturnsAPortTwiceBeforeItsServerListens() throws IOException {
    var ports = new ArrayList<Integer>();
    for (int index = 0; index < 500; index++) {
      ports.add(FreePorts.findRange(1));
    }

    assertThat(ports).doesNotHaveDuplicates();
    try (var server = new ServerSocket(ports.getLast(), 1, InetAddress.getLoopbackAddress())) {
      assertThat(server.isBound()).isTrue();
    }
  }
}
