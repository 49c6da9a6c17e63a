package dev.ebb.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.compat.FeatureLevel;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.security.NodeCredentials;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NettyNetworkTest {
  private static final Protocol<Bytes> ECHO = new Protocol<>("echo", 1, Codecs.BYTES);
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final String CLOSED = "closed";

  /** What the client receives, and the exceptions that escape any loop. */
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

  private final NettyEventLoop acceptLoop = new NettyEventLoop("accept", events::add);
  private final NettyEventLoop serverLoop = new NettyEventLoop("server", events::add);
  private final NettyEventLoop clientLoop = new NettyEventLoop("client", events::add);
  private NettyNetwork server;
  private NettyNetwork client;
  private Cancellable listening;

  @BeforeEach
  void startEchoServer() throws IOException {
    server = new NettyNetwork(acceptLoop, ANY_PORT, "127.0.0.1", NodeCredentials.NONE);
    client = new NettyNetwork(clientLoop, ANY_PORT, "127.0.0.1", NodeCredentials.NONE);
    listening =
        server.listen(
            ECHO,
            serverLoop,
            (connection, message) -> {
              assertThat(serverLoop.getNettyLoop().inEventLoop()).isTrue();
              connection.send(message);
              if (message.length() == 0) {
                connection.close();
              }
            });
  }

  @AfterEach
  void closeLoops() {
    List.of(acceptLoop, serverLoop, clientLoop).forEach(NettyEventLoop::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversMessagesInOrderAndThenTheClose(boolean isLoopback) throws Exception {
    var random = new Random(1);
    var messages = new ArrayList<Bytes>();
    for (int i = 0; i < 2000; i++) {
      var content = new byte[i % 500 == 0 ? 3 << 20 : 1 + random.nextInt(2000)];
      random.nextBytes(content);
      messages.add(Bytes.wrap(content));
    }
    messages.add(Bytes.EMPTY);
    Connection<Bytes> connection = connectAndSend(isLoopback ? server : client, ECHO, messages);

    for (Bytes expected : messages) {
      assertThat(takeEvent()).isEqualTo(expected);
    }
    assertThat(takeEvent()).isEqualTo(CLOSED);
    assertThat(connection.getQueuedBytes()).isZero();
    assertThat(server.getTraffic().messageCount()).isEqualTo(isLoopback ? 0 : 2 * messages.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesAConnectionForAnotherVersion(boolean isLoopback) throws Exception {
    var protocol = new Protocol<>("echo", 2, Codecs.BYTES);
    connectAndSend(isLoopback ? server : client, protocol, List.of(Bytes.EMPTY));
    assertThat(takeEvent()).isEqualTo(CLOSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesAcceptedConnectionsWhenTheListenerIsCancelled(boolean isLoopback) throws Exception {
    Bytes message = Bytes.encodeUtf8("a");
    connectAndSend(isLoopback ? server : client, ECHO, List.of(message));
    assertThat(takeEvent()).isEqualTo(message);
    listening.cancel();
    assertThat(takeEvent()).isEqualTo(CLOSED);
  }

  @Test
  void refusesAConnectionBeyondTheLimitOfAProtocol() throws Exception {
    Bytes message = Bytes.encodeUtf8("a");
    Connection<Bytes> first = connectAndSend(server, ECHO, List.of(message));
    assertThat(takeEvent()).isEqualTo(message);
    for (int count = 1; count < Listener.MAX_CONNECTIONS; count++) {
      connectAndSend(server, ECHO, List.of(message));
      assertThat(takeEvent()).isEqualTo(message);
    }

    connectAndSend(client, ECHO, List.of(message));
    assertThat(takeEvent()).isEqualTo(CLOSED);

    clientLoop.execute(() -> first.send(Bytes.EMPTY));
    assertThat(List.of(takeEvent(), takeEvent())).containsExactly(Bytes.EMPTY, CLOSED);
    connectAndSend(client, ECHO, List.of(message));
    assertThat(takeEvent()).isEqualTo(message);
  }

  @Test
  void sendsNoChallengeToAnotherLocalUser() throws Exception {
    assumeThat(System.getProperty("user.name")).isEqualTo("root");
    String script = "head -c 1 < /dev/tcp/127.0.0.1/" + server.getAddress().port();

    Process peer = new ProcessBuilder("setpriv", "--reuid=65534", "bash", "-c", script).start();

    byte[] received = peer.getInputStream().readAllBytes();
    assumeThat(peer.waitFor()).as("the peer's exit code").isZero();
    assertThat(received).isEmpty();
  }

  @Test
  void namesBothVersionsOfARefusedProtocol() throws InterruptedException {
    assertThat(server.findVersionMismatch()).isEmpty();
    var newer = new Protocol<>("echo", 2, Codecs.BYTES);
    var receiver =
        new Receiver<Bytes>() {
          @Override
          public void onMessage(Connection<Bytes> connection, Bytes message) {
            events.add(message);
          }

          @Override
          public void onClose(Connection<Bytes> connection) {
            events.add(CLOSED);
          }
        };

    clientLoop.execute(() -> client.connect(server.getAddress(), newer, clientLoop, receiver));

    assertThat(events.take()).isEqualTo(CLOSED);
    assertThat(server.findVersionMismatch().orElseThrow())
        .containsPattern("another release.*echo.2.*echo.1");
  }

  @Test
  void namesTheFeatureLevelOfAnUnreadableMessage() throws InterruptedException {
    int nextLevel = Revision.LATEST.getNumber() + 1;
    server.listen(
        new Protocol<>("ids", 1, NodeId.class), serverLoop, (_, message) -> events.add(message));
    var rawProtocol = new Protocol<>("ids", 1, Codecs.BYTES);

    // The length prefix takes the place of the level's index.
    var message = Bytes.wrap(new byte[nextLevel - FeatureLevel.FIRST.getNumber()]);
    connectAndSend(client, rawProtocol, List.of(message));

    assertThat(takeEvent()).isEqualTo(CLOSED);
    assertThat(server.findVersionMismatch().orElseThrow())
        .contains("needs feature level " + nextLevel);
  }

  @Test
  void reportsARefusedConnection() throws Exception {
    acceptLoop.close();
    connectAndSend(client, ECHO, List.of(Bytes.EMPTY));
    assertThat(takeEvent()).isEqualTo(CLOSED);
  }

  /** The malformed host fails to resolve without a lookup. */
  @ParameterizedTest
  @CsvSource({"127.0.0.1, true", "[malformed, false"})
  void tellsAnUnreachableHostFromARefusal(String host, boolean isRefused) throws Exception {
    acceptLoop.close();
    var address = new Address(host, server.getAddress().port());

    Connection<Bytes> connection = connectAndSend(client, address, ECHO, List.of(Bytes.EMPTY));

    assertThat(takeEvent()).isEqualTo(CLOSED);
    assertThat(connection.isRefused()).isEqualTo(isRefused);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, Network.MAX_MESSAGE_BYTES + 1, 1})
  void closesOnlyTheConnectionWithAMalformedFrame(int frameLength) throws Exception {
    try (var socket = new Socket("127.0.0.1", server.getAddress().port())) {
      socket.setSoTimeout(20_000);
      assertThat(HandshakeTest.authenticate(socket, NodeCredentials.NONE, "ebb/3 echo/1")).isTrue();
      socket
          .getOutputStream()
          .write(ByteBuffer.allocate(5).putInt(frameLength).put((byte) 100).array());
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    connectAndSend(client, ECHO, List.of(Bytes.EMPTY));
    assertThat(takeEvent()).isEqualTo(Bytes.EMPTY);
  }

  @Test
  void servesMessagesWhileALoopKeepsYielding() throws Exception {
    serverLoop.execute(this::yieldForever);
    connectAndSend(client, ECHO, List.of(Bytes.EMPTY));
    assertThat(takeEvent()).isEqualTo(Bytes.EMPTY);
  }

  private void yieldForever() {
    serverLoop.schedule(Duration.ZERO, this::yieldForever);
  }

  private Connection<Bytes> connectAndSend(
      Network network, Protocol<Bytes> protocol, List<Bytes> messages) {
    return connectAndSend(network, server.getAddress(), protocol, messages);
  }

  private Connection<Bytes> connectAndSend(
      Network network, Address address, Protocol<Bytes> protocol, List<Bytes> messages) {
    var receiver =
        new Receiver<Bytes>() {
          @Override
          public void onMessage(Connection<Bytes> connection, Bytes message) {
            events.add(message);
          }

          @Override
          public void onClose(Connection<Bytes> connection) {
            events.add(CLOSED);
          }
        };
    Supplier<Connection<Bytes>> action =
        () -> {
          var connection = network.connect(address, protocol, clientLoop, receiver);
          messages.forEach(connection::send);
          return connection;
        };
    return CompletableFuture.supplyAsync(action, clientLoop).join();
  }

  private Object takeEvent() throws InterruptedException {
    return Objects.requireNonNull(events.poll(20, TimeUnit.SECONDS));
  }
}
