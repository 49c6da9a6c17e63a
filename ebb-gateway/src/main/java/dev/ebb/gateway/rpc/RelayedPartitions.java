package dev.ebb.gateway.rpc;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.control.StallTimers;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.gateway.handler.RemotePartitions;
import dev.ebb.worker.forwarding.Forwarder;
import dev.ebb.worker.forwarding.ForwarderServer;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reaches other workers through their {@link TopicServer}s. It belongs to the worker's loop. */
public final class RelayedPartitions implements RemotePartitions {
  private final EventLoop loop;
  private final ControlPlane control;
  private final WorkerConnections connections;
  private final StallTimers stallTimers;
  private final ForwarderServer forwarderServer;
  private final Map<NodeId, OutputReader> outputReaders = new HashMap<>();

  public RelayedPartitions(EventLoop loop, Network network, ControlPlane control) {
    this.loop = loop;
    this.control = control;
    connections = new WorkerConnections(loop, network);
    stallTimers = new StallTimers(loop, control);
    forwarderServer =
        new ForwarderServer(
            loop,
            network,
            Forwarder.Kind.KAFKA,
            () -> control.getSelf().status() == Member.Status.DRAINING);
    control.addListener(
        new ControlPlane.Listener() {
          @Override
          public void onFenced() {
            forwarderServer.close();
          }
        });
  }

  @Override
  public void produce(
      NodeId worker,
      TopicDescriptor topic,
      int partition,
      ProducerBatch batch,
      Consumer<ProduceResult> callback) {
    sendBatch(worker, new RpcMessage.Produce(topic.name(), partition, batch), callback);
  }

  @Override
  public void forwardBatch(
      NodeId worker,
      TopicDescriptor topic,
      int partition,
      ProducerBatch batch,
      Consumer<ProduceResult> callback) {
    ForwarderServer.Request request = forwarderServer.startRequest(batch.getSenderId());
    sendBatch(
        worker,
        new RpcMessage.Produce(topic.name(), partition, batch, forwarderServer.getForwarder()),
        result -> {
          request.finish(
              result instanceof ProduceResult.NotLeader || result instanceof ProduceResult.Refused);
          callback.accept(result);
        });
  }

  @Override
  public OutputReader getOutputReader(NodeId worker) {
    return outputReaders.computeIfAbsent(
        worker, _ -> new RemoteOutputReader(loop, request -> sendRead(worker, request)));
  }

  private void sendBatch(
      NodeId worker, RpcMessage.Produce request, Consumer<ProduceResult> callback) {
    Incarnation peer = Objects.requireNonNull(control.getMember(worker)).getIncarnation();
    stallTimers.recordRequest(peer);
    loop.whenSucceeded(
        sendRequest(worker, request),
        answer -> {
          if (answer instanceof RpcMessage.Produced(ProduceResult result)) {
            stallTimers.recordAnswer(peer);
            callback.accept(result);
          } else {
            callback.accept(new ProduceResult.NotLeader());
          }
        });
  }

  /** Reads may be the only traffic on a link, so nobody else would notice that it is cut. */
  private CompletableFuture<RpcMessage.Body> sendRead(NodeId worker, RpcMessage.Body request) {
    Incarnation peer = Objects.requireNonNull(control.getMember(worker)).getIncarnation();
    Duration maxWait = request instanceof RpcMessage.Poll ? PendingPoll.MAX_WAIT : Duration.ZERO;
    Cancellable timer =
        loop.schedule(maxWait.plus(MetadataClient.STALL_TIMEOUT), () -> control.suspectPeer(peer));
    return sendRequest(worker, request)
        .whenComplete(
            (answer, _) -> {
              if (!(answer instanceof RpcMessage.Unavailable)) {
                timer.cancel();
              }
            });
  }

  private CompletableFuture<RpcMessage.Body> sendRequest(NodeId worker, RpcMessage.Body request) {
    Address address = Objects.requireNonNull(control.getMember(worker)).descriptor().address();
    return connections.send(address, request);
  }
}
