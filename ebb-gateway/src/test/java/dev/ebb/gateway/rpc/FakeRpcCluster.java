package dev.ebb.gateway.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.HistoryPosition;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.gateway.rpc.RpcMessage.Body;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;

/** A coordinator, and a worker with one topic whose requests a function answers. */
final class FakeRpcCluster implements AutoCloseable {
  static final String TOPIC = "topic";

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final NettyEventLoop loop = new NettyEventLoop("fake-cluster", failures::add);
  private final NettyNetwork network =
      new NettyNetwork(loop, new Address("127.0.0.1", 0), "127.0.0.1", NodeCredentials.NONE);
  private final CompletableFuture<Void> firstLayoutRequest = new CompletableFuture<>();
  private final Cancellable coordinator;
  private final TopicClient client =
      new TopicClient(
          loop, network, new CoordinatorList(Map.of(new NodeId(1), network.getAddress())));

  final AtomicInteger ignoredLayoutRequestCount = new AtomicInteger();
  volatile boolean ignoresLayoutRequests;

  /** The owner that the next layout names. Later layouts name the worker. */
  final AtomicReference<Address> nextOwner = new AtomicReference<>(network.getAddress());

  FakeRpcCluster(int partitionCount, UnaryOperator<Body> worker) throws IOException {
    Receiver<RpcMessage> receiver =
        (connection, message) -> {
          boolean isLayoutRequest = message.body() instanceof RpcMessage.DescribeTopics;
          if (isLayoutRequest) {
            firstLayoutRequest.complete(null);
            if (ignoresLayoutRequests) {
              ignoredLayoutRequestCount.incrementAndGet();
              return;
            }
          }
          connection.send(
              new RpcMessage(
                  message.requestId(),
                  isLayoutRequest ? createLayout(partitionCount) : worker.apply(message.body())));
        };
    network.listen(RpcMessage.PROTOCOL, loop, receiver);
    coordinator = network.listen(ControlMessage.PROTOCOL, loop, this::sendView);
  }

  TopicClient getClient() {
    return client;
  }

  CompletableFuture<Void> getFirstLayoutRequest() {
    return firstLayoutRequest;
  }

  void stopCoordinator() {
    CompletableFuture.runAsync(coordinator::cancel, loop).join();
  }

  @Override
  public void close() {
    network.close();
    loop.close();
    assertThat(failures).isEmpty();
  }

  private RpcMessage.Layout createLayout(int partitionCount) {
    var partition = new RpcMessage.Partition(nextOwner.getAndSet(network.getAddress()));
    var topic =
        new RpcMessage.Topic(
            false,
            TopicSettings.find(TOPIC, List.of()),
            Collections.nCopies(partitionCount, partition));
    return new RpcMessage.Layout("cluster", List.of(network.getAddress()), List.of(topic));
  }

  private void sendView(Connection<ControlMessage> connection, ControlMessage message) {
    if (!(message instanceof ControlMessage.Subscribe)) {
      return;
    }
    Address address = network.getAddress();
    var descriptor =
        new NodeDescriptor(
            new Incarnation(new NodeId(1), 1),
            false,
            address,
            address,
            "",
            0,
            "",
            0,
            0,
            /* isPreemptible= */ false);
    var update =
        new ControlMessage.Update(
            new HistoryPosition("cluster", 1, 1),
            0,
            List.of(new Member(descriptor, 1, Member.Status.ACTIVE)),
            List.of(),
            List.of(),
            0,
            0,
            /* timeBounds= */ null,
            List.of());
    var chain = new Deployment.ChainDescriptor(List.of("stage"), 1, true, List.of());
    connection.send(
        new ControlMessage.View(
            "cluster", Deployment.ofChains("test", List.of(chain)), null, List.of(), update));
  }
}
