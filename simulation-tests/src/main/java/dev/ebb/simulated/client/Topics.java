package dev.ebb.simulated.client;

import dev.ebb.api.Message;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** The topics of a running cluster. */
public final class Topics {
  private final SimulatedCluster cluster;
  private final List<TopicDescriptor> descriptors;

  /** Runs the simulation until a worker has listed them. */
  public Topics(SimulatedCluster cluster) {
    this.cluster = cluster;
    var listed = new CompletableFuture<List<TopicDescriptor>>();
    cluster
        .listNodes(SimulatedNode::isWorker)
        .forEach(worker -> worker.call(service -> listed.complete(service.getTopics())));
    descriptors = cluster.getSimulation().await(listed);
  }

  public BufferingProducer createProducer(String name, long id, BufferingProducer.Config config) {
    TopicDescriptor topic =
        descriptors.stream().filter(each -> each.name().equals(name)).findAny().orElseThrow();
    return new BufferingProducer(cluster, topic, id, config);
  }

  /** Passes each output, restored ones too, to {@code observer} once, with its topic's name. */
  public void consumeOutputs(int restoreCount, BiConsumer<String, Message> observer) {
    for (TopicDescriptor topic : descriptors) {
      for (int partition = 0; !topic.isInput() && partition < topic.partitionCount(); partition++) {
        var history =
            new OutputHistory(topic, partition, message -> observer.accept(topic.name(), message));
        for (int count = 0; count < restoreCount; count++) {
          history.allowRestoreJump();
        }
        var _ = new PartitionConsumer(cluster, history);
      }
    }
  }
}
