package dev.ebb.simulated.client;

import dev.ebb.api.Message;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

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
    consumePartitions(restoreCount, (topic, _) -> message -> observer.accept(topic, message));
  }

  /** Like {@link #consumeOutputs}, with an observer for each topic's name and partition. */
  public void consumePartitions(
      int restoreCount, BiFunction<String, Integer, Consumer<Message>> observers) {
    for (TopicDescriptor topic : descriptors) {
      for (int partition = 0; !topic.isInput() && partition < topic.partitionCount(); partition++) {
        var history = new OutputHistory(topic, partition, observers.apply(topic.name(), partition));
        for (int count = 0; count < restoreCount; count++) {
          history.allowRestoreJump();
        }
        var _ = new PartitionConsumer(cluster, history);
      }
    }
  }
}
