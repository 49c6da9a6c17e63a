package dev.ebb.admin.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.admin.http.Request;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class ConnectionHashTest {
  @Test
  void takesTheFirstRequestsOfAHostForOneSender() {
    assertThat(hashConnection(5001, true)).isEqualTo(hashConnection(5002, true));
    assertThat(hashConnection(5001, false)).isNotEqualTo(hashConnection(5002, false));
  }

  private static int hashConnection(int port, boolean isFirst) {
    var remote = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    return IngressRoutes.hashConnection(
        new Request("POST", null, null, new InetSocketAddress(0), remote, null, null, isFirst, ""));
  }
}
