package dev.ebb.gateway.handler;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.function.Consumer;

/** Reads each partition here, or at its owner if this worker acts as its proxy. */
public record ForwardingOutputReader(
    OutputReader localReader, RemotePartitions remotePartitions, TopicDirectory directory)
    implements OutputReader {
  @Override
  public void fetch(
      TopicDescriptor topic,
      int partition,
      long offset,
      int maxBytes,
      Consumer<FetchResult> callback) {
    chooseReader(topic, partition).fetch(topic, partition, offset, maxBytes, callback);
  }

  @Override
  public void findOffset(
      TopicDescriptor topic, int partition, long timestampMs, Consumer<FetchResult> callback) {
    chooseReader(topic, partition).findOffset(topic, partition, timestampMs, callback);
  }

  @Override
  public Cancellable watchPartition(TopicDescriptor topic, int partition, Runnable callback) {
    return chooseReader(topic, partition).watchPartition(topic, partition, callback);
  }

  private OutputReader chooseReader(TopicDescriptor topic, int partition) {
    NodeId owner = directory.findProxiedOwner(topic, partition);
    return owner == null ? localReader : remotePartitions.getOutputReader(owner);
  }
}
