package dev.ebb.connectors.source;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.gateway.rpc.RpcException;
import dev.ebb.gateway.rpc.RpcMessage;
import dev.ebb.gateway.rpc.SourceWriter;
import dev.ebb.gateway.rpc.TopicClient;
import dev.ebb.runtime.eventtime.SourceReport;
import dev.ebb.worker.topic.SourceBatch;
import dev.ebb.worker.topic.SourcePayload;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Reaches the tasks of a source's input topic, and the coordinators' catalog. */
final class InputTopicStore implements SourceStore {
  private static final int MAX_CONCURRENT_CALLS = 500;
  private static final int MAX_ATTEMPT_COUNT = 60;

  private final TopicClient client;
  private final ConnectorDefinition definition;
  private final List<Connector> running;
  private final RpcMessage.Topic inputTopic;

  /** {@code running} is needed since the catalog's copies show no connector as running. */
  InputTopicStore(TopicClient client, ConnectorDefinition definition, List<Connector> running) {
    this.running = running;
    this.client = client;
    this.definition = definition;
    inputTopic = client.getTopic(definition.topic());
  }

  @Override
  public List<Connector> listConnectors() {
    return client.describeCluster().catalog().connectors().stream()
        .filter(each -> each.definition().isSourceOfSameTopics(definition))
        .map(
            each ->
                running.stream()
                    .filter(other -> other.getName().equals(each.getName()))
                    .findAny()
                    .orElse(each))
        .toList();
  }

  @Override
  public List<SourcePosition> readPositions(String sourceId, int partitionCount) {
    return callForEach(
        IntStream.range(0, partitionCount).boxed().toList(),
        index ->
            SourcePosition.decode(
                new SourceWriter(
                        client,
                        inputTopic,
                        SourceStore.getSourceName(sourceId, getPartition(index)),
                        index)
                    .readStoredPosition()));
  }

  @Override
  public List<Long> readMarks(List<Mark> marks) {
    return callForEach(marks, mark -> createWriter(mark).readStoredPosition().offset());
  }

  @Override
  public void storeMarks(List<Mark> marks, long value) {
    runForEach(marks, mark -> createWriter(mark).storeOffset(value));
  }

  /**
   * A task awaits each source that it has had a report of, also one that an operator had retired.
   */
  @Override
  public void registerPartitions(String sourceId, int startIndex, int endIndex) {
    appendReports(
        startIndex,
        endIndex,
        index ->
            SourceReport.createRegistration(
                computeProducerId(sourceId, index), definition.target(), index));
  }

  @Override
  public void retirePartitions(String sourceId, int partitionCount) {
    appendReports(
        0,
        partitionCount,
        index -> SourceReport.createRetirement(computeProducerId(sourceId, index)));
  }

  /**
   * Repeats a call that backpressure has refused, since saturated tasks rarely admit all calls of
   * one preparation at their first attempts. A refused call has already waited.
   */
  static <T> T callWithRetries(Supplier<T> call) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return call.get();
      } catch (RpcException e) {
        if (e.getKind() != RpcException.Kind.OVERLOADED || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private void appendReports(
      int startIndex, int endIndex, IntFunction<SourceReport> reportFactory) {
    Map<Integer, List<SourcePayload>> reportsByTask =
        IntStream.range(startIndex, endIndex)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    index -> index % inputTopic.partitions().size(),
                    Collectors.mapping(
                        index -> new SourceBatch(reportFactory.apply(index), Bytes.EMPTY),
                        Collectors.toList())));
    runForEach(
        reportsByTask.entrySet(),
        reports ->
            SourceWriter.appendCommands(client, inputTopic, reports.getKey(), reports.getValue()));
  }

  private long computeProducerId(String sourceId, int index) {
    return SourceWriter.computeProducerId(SourceStore.getSourceName(sourceId, getPartition(index)));
  }

  private TopicPartition getPartition(int index) {
    return new TopicPartition(definition.target(), index);
  }

  private SourceWriter createWriter(Mark mark) {
    return new SourceWriter(client, inputTopic, mark.name(), mark.partition());
  }

  private static <T> void runForEach(Collection<T> arguments, Consumer<T> command) {
    var _ =
        callForEach(
            arguments,
            argument -> {
              command.accept(argument);
              return argument;
            });
  }

  private static <T, R> List<R> callForEach(Collection<T> arguments, Function<T, R> call) {
    return arguments.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_CALLS, argument -> callWithRetries(() -> call.apply(argument))))
        .toList();
  }
}
