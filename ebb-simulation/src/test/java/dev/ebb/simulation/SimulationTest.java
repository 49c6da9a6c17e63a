package dev.ebb.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final Protocol<Integer> NUMBERS = new Protocol<>("numbers", 1, Codecs.INT);
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final Simulation simulation = new Simulation(1);
  private final Machine client = simulation.addMachine("client");
  private final Machine server = simulation.addMachine("server");
  private final List<Object> events = new ArrayList<>();
  private final Receiver<Integer> receiver =
      new Receiver<>() {
        @Override
        public void onMessage(Connection<Integer> connection, Integer message) {
          events.add(message);
        }

        @Override
        public void onClose(Connection<Integer> connection) {
          events.add("closed");
        }
      };

  @Test
  void holdsMessagesInOrderDuringAPartitionAndAPause() {
    server.getNetwork().listen(NUMBERS, server.getLoop(), receiver);
    Connection<Integer> connection = connect();
    simulation.partition(client, server);
    IntStream.range(0, 100).forEach(connection::send);
    simulation.runFor(MINUTE);
    server.pause();
    simulation.heal();
    simulation.runFor(MINUTE);
    assertThat(events).isEmpty();
    assertThat(connection.getQueuedBytes()).isPositive();

    server.resume();
    simulation.runFor(MINUTE);
    assertThat(events).isEqualTo(IntStream.range(0, 100).boxed().toList());
    assertThat(connection.getQueuedBytes()).isZero();
  }

  @Test
  void closesAConnectionThatIsRefusedTimesOutOrLosesItsPeer() {
    assertThat(connect().isOpen()).isFalse();
    server.getNetwork().listen(NUMBERS, server.getLoop(), receiver);
    simulation.partition(client, server);
    assertThat(connect().isOpen()).isFalse();
    simulation.heal();
    assertThat(connect().isOpen()).isTrue();
    server.crash();
    simulation.runFor(MINUTE);
    assertThat(events).containsExactly("closed", "closed", "closed");
  }

  @Test
  void losesUnsyncedWritesAndDirectoryChangesInACrash() throws IOException {
    Disk disk = server.getDisk("log");
    DiskFile file = disk.open("kept");
    file.write(ByteBuffer.wrap(new byte[] {1, 2}), 0);
    file.sync();
    disk.syncDirectory();
    file.write(ByteBuffer.wrap(new byte[] {3, 4}), 1);
    disk.rename("kept", "renamed");
    disk.open("unlisted").sync();
    server.crash();

    assertThat(disk.listFiles()).containsExactly("kept");
    var content = ByteBuffer.allocate((int) disk.open("kept").getSize());
    disk.open("kept").read(content, 0);
    assertThat(content.array()).containsExactly(1, 2);
  }

  @Test
  void repeatsARunWithTheSameSeed() {
    assertThat(recordCompletionOrder(7))
        .isEqualTo(recordCompletionOrder(7))
        .isNotEqualTo(recordCompletionOrder(8));
  }

  private static List<Integer> recordCompletionOrder(long seed) {
    var simulation = new Simulation(seed);
    EventLoop loop = simulation.addMachine("host").getLoop();
    var order = new ArrayList<Integer>();
    IntStream.range(0, 50).forEach(i -> loop.whenSucceeded(loop.offload(() -> i), order::add));
    simulation.runUntil(() -> order.size() == 50, MINUTE);
    return order;
  }

  private Connection<Integer> connect() {
    Address address = server.getNetwork().getAddress();
    var connection = client.getNetwork().connect(address, NUMBERS, client.getLoop(), receiver);
    simulation.runFor(MINUTE);
    return connection;
  }
}
