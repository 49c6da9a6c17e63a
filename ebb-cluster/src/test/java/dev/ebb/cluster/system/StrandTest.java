package dev.ebb.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.security.NodeCredentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StrandTest {
  private static final Protocol<String> BLOCKING = new Protocol<>("blocking", 1, Codecs.STRING);
  private static final Protocol<String> OTHER = new Protocol<>("other", 1, Codecs.STRING);
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final String CLOSED = "closed";

  /** What the clients receive, what the tests report, and the exceptions that escape any loop. */
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

  private final NettyEventLoop host = new NettyEventLoop("host", events::add);
  private final NettyEventLoop clientLoop = new NettyEventLoop("client", events::add);
  private final Strand strand = new Strand(host, BLOCKING);
  private final CountDownLatch unblocked = new CountDownLatch(1);
  private NettyNetwork server;
  private NettyNetwork client;
  private int unsynchronizedCount;

  @BeforeEach
  void createNetworks() throws IOException {
    server = new NettyNetwork(host, ANY_PORT, "127.0.0.1", NodeCredentials.NONE);
    client = new NettyNetwork(clientLoop, ANY_PORT, "127.0.0.1", NodeCredentials.NONE);
  }

  @AfterEach
  void closeLoops() {
    unblocked.countDown();
    server.close();
    clientLoop.close();
    host.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesARequestOnOneThreadThatEndsWithTheConnection(boolean isLoopback) throws Exception {
    server.listen(
        BLOCKING,
        strand,
        (connection, message) ->
            strand.whenSucceeded(
                strand.offloadToConnection(Thread::currentThread),
                workThread -> {
                  events.addAll(List.of(workThread, Thread.currentThread()));
                  connection.send(message);
                }));
    Connection<String> connection = connect(isLoopback ? server : client, clientLoop, BLOCKING);
    // The host's thread may take the first message together with the connection.
    clientLoop.execute(() -> connection.send("first"));
    assertThat(List.of(takeEvent(), takeEvent(), takeEvent())).endsWith("first");
    CompletableFuture.runAsync(() -> {}, host).join();

    clientLoop.execute(() -> connection.send("second"));
    var workThread = (Thread) takeEvent();

    assertThat(workThread.getName()).startsWith(BLOCKING.name());
    assertThat(takeEvent()).isSameAs(workThread);
    assertThat(takeEvent()).isEqualTo("second");
    clientLoop.execute(connection::close);
    assertThat(workThread.join(Duration.ofSeconds(30))).isTrue();
  }

  @Test
  void servesOtherConnectionsAndTimersWhileOneBlocks() throws Exception {
    server.listen(BLOCKING, strand, this::echoAfterWork);
    server.listen(OTHER, strand, this::echoAfterWork);
    sendMessages(client, clientLoop, BLOCKING, List.of("block"));
    assertThat(takeEvent()).isEqualTo("blocked");

    sendMessages(client, clientLoop, BLOCKING, List.of("a"));
    assertThat(takeEvent()).isEqualTo("a");
    sendMessages(client, clientLoop, OTHER, List.of("b"));
    assertThat(takeEvent()).isEqualTo("b");
    strand.schedule(Duration.ofMillis(1), () -> events.add(strand.isCurrent()));
    assertThat(takeEvent()).isEqualTo(true);

    unblocked.countDown();
    assertThat(takeEvent()).isEqualTo("block");
  }

  @Test
  void runsTheMessagesOfAllConnectionsOneAtATimeAndInOrder() throws Exception {
    List<String> messages = IntStream.range(0, 5000).mapToObj(Integer::toString).toList();
    server.listen(
        BLOCKING,
        strand,
        (connection, message) -> {
          int count = unsynchronizedCount;
          Thread.yield();
          unsynchronizedCount = count + 1;
          connection.send(message);
        });
    for (int index = 0; index < 4; index++) {
      var answers = new ArrayList<String>();
      NettyNetwork network = index == 0 ? server : client;
      Receiver<String> receiver =
          (_, answer) -> {
            answers.add(answer);
            if (answers.size() == messages.size()) {
              events.add(answers);
            }
          };
      clientLoop.execute(
          () ->
              messages.forEach(
                  network.connect(server.getAddress(), BLOCKING, clientLoop, receiver)::send));
    }

    for (int index = 0; index < 4; index++) {
      assertThat(takeEvent()).isEqualTo(messages);
    }
    assertThat(unsynchronizedCount).isEqualTo(4 * messages.size());
  }

  @Test
  void deliversNoMessageAfterTheListenerIsCancelled() throws Exception {
    var listener = new CompletableFuture<Cancellable>();
    listener.complete(
        server.listen(
            BLOCKING,
            strand,
            (_, message) -> {
              events.add(message);
              listener.join().cancel();
            }));

    sendMessages(client, clientLoop, BLOCKING, List.of("a", "b", "c"));

    assertThat(takeEvent()).isEqualTo("a");
    assertThat(takeEvent()).isEqualTo(CLOSED);
  }

  @Test
  void connectsAsAClient() throws Exception {
    server.listen(
        OTHER,
        clientLoop,
        (connection, message) -> {
          connection.send(message);
          connection.close();
        });

    sendMessages(client, strand, OTHER, List.of("a"));

    assertThat(takeEvent()).isEqualTo("a");
    assertThat(takeEvent()).isEqualTo(CLOSED);
  }

  @Test
  void skipsACancelledTimer() throws Exception {
    strand.execute(
        () -> {
          Cancellable timer = strand.schedule(Duration.ZERO, () -> events.add("cancelled"));
          timer.cancel();
          strand.schedule(Duration.ofMillis(1), () -> events.add("later"));
        });

    assertThat(takeEvent()).isEqualTo("later");
  }

  private void echoAfterWork(Connection<String> connection, String message) {
    strand.whenSucceeded(
        strand.offloadToConnection(
            () -> {
              if (message.equals("block")) {
                events.add("blocked");
                unblocked.await();
              }
              return message;
            }),
        connection::send);
  }

  private void sendMessages(
      NettyNetwork network, EventLoop loop, Protocol<String> protocol, List<String> messages) {
    Connection<String> connection = connect(network, loop, protocol);
    loop.execute(() -> messages.forEach(connection::send));
  }

  private Connection<String> connect(
      NettyNetwork network, EventLoop loop, Protocol<String> protocol) {
    var receiver =
        new Receiver<String>() {
          @Override
          public void onMessage(Connection<String> connection, String message) {
            events.add(message);
          }

          @Override
          public void onClose(Connection<String> connection) {
            events.add(CLOSED);
          }
        };
    return CompletableFuture.supplyAsync(
            () -> network.connect(server.getAddress(), protocol, loop, receiver), loop)
        .join();
  }

  private Object takeEvent() throws InterruptedException {
    return Objects.requireNonNull(events.poll(30, TimeUnit.SECONDS));
  }
}
