package dev.ebb.gateway.rpc;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.StallTimers;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.gateway.handler.RemotePartitions;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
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
  private final Map<NodeId, OutputReader> outputReaders = new HashMap<>();

  public RelayedPartitions(EventLoop loop, Network network, ControlPlane control) {
    this.loop = loop;
    this.control = control;
    connections = new WorkerConnections(loop, network);
    stallTimers = new StallTimers(loop, control);
  }

  @Override
  public void produce(
      NodeId worker,
      TopicDescriptor topic,
      int partition,
      ProducerBatch batch,
      Consumer<ProduceResult> callback) {
    Incarnation peer = Objects.requireNonNull(control.getMember(worker)).getIncarnation();
    stallTimers.recordRequest(peer);
    loop.whenSucceeded(
        sendRequest(worker, new RpcMessage.Produce(topic.name(), partition, batch)),
        answer -> {
          if (answer instanceof RpcMessage.Produced(ProduceResult result)) {
            stallTimers.recordAnswer(peer);
            callback.accept(result);
          } else {
            callback.accept(new ProduceResult.NotLeader());
          }
        });
  }

  @Override
  public OutputReader getOutputReader(NodeId worker) {
    return outputReaders.computeIfAbsent(
        worker, _ -> new RemoteOutputReader(loop, request -> sendRequest(worker, request)));
  }

  private CompletableFuture<RpcMessage.Body> sendRequest(NodeId worker, RpcMessage.Body request) {
    Address address = Objects.requireNonNull(control.getMember(worker)).descriptor().address();
    return connections.send(address, request);
  }
}
