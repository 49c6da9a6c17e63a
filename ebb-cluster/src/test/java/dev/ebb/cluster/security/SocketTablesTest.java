package dev.ebb.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SocketTablesTest {
  @ParameterizedTest
  @CsvSource({
    "0100007F, 1000, 5, true",
    "0000000000000000FFFF00000100007F, 1000, 5, true",
    "0100007F, 0, 5, true",
    "0100007F, 1001, 5, false",
    "0100007F, 0, 0, false",
    "0200007F, 1000, 5, false"
  })
  void acceptsOnlyAnOpenClientSocketOfTheUserOrRoot(
      String host, int ownerId, int inode, boolean expected, @TempDir Path directory)
      throws IOException {
    Path table =
        Files.writeString(
            directory.resolve("tcp"),
            """
            sl local_address rem_address st tx_queue rx_queue tr tm->when retrnsmt uid timeout inode
             0: %1$s:1F90 %1$s:C350 01 00000000:00000000 00:00000000 00000000  1000  0 4 1
             1: %1$s:C350 %1$s:1F90 01 00000000:00000000 00:00000000 00000000  %2$d  0 %3$d 1
            """
                .formatted(host, ownerId, inode));
    var client = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 50_000);
    var server = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 8080);
    assertThat(
            LocalPeers.isUserOrRoot(
                new SocketTables(List.of(table)).findOwner(client, server), 1000))
        .isEqualTo(expected);
  }
}
