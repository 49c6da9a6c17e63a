package dev.ebb.connectors.source;

import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.catalog.SourceAssignment;
import dev.ebb.connectors.common.ConnectorEnvironment;
import dev.ebb.connectors.kafka.KafkaClients;
import dev.ebb.gateway.rpc.RpcException;
import dev.ebb.gateway.rpc.TopicClient;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;

/** Runs a {@link SourcePreparation} against the real brokers and the worker's cluster. */
record WorkerPreparer(
    ConnectorEnvironment environment, Map<String, String> properties, String defaultGroupId)
    implements KafkaSource.Preparer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_POLL_COUNT = 200;

  @Override
  public SourceAssignment prepareAssignment(Connector connector)
      throws IOException, InterruptedException {
    ConnectorDefinition definition = connector.definition();
    TopicClient client = environment.topicClient();
    SourceAssignment assignment;
    try (Admin admin = Admin.create(KafkaClients.createConfig(properties))) {
      assignment =
          new SourcePreparation(
                  connector,
                  new AdminTopic(admin, properties, definition.target(), defaultGroupId),
                  new InputTopicStore(
                      client, definition, callOnLoop(environment.control()::getConnectors)),
                  client.getWallTimeMs())
              .prepareAssignment();
    }
    if (connector.state() == Connector.State.PREPARING) {
      var input =
          new TopicDescriptor(
              definition.topic(),
              /* isInput= */ true,
              client.getTopic(definition.topic()).partitions().size());
      waitUntilLookupsStop(input, assignment.getPartitionCount());
    }
    return assignment;
  }

  /** The tasks report their loads once a second, and the command must not return before that. */
  private void waitUntilLookupsStop(TopicDescriptor input, int partitionCount)
      throws IOException, InterruptedException {
    for (int pollCount = 0;
        callOnLoop(() -> environment.topics().mayOvertakeLoad(input, partitionCount));
        pollCount++) {
      if (pollCount == MAX_POLL_COUNT) {
        throw new RpcException(
            RpcException.Kind.UNAVAILABLE,
            "the tasks of '" + input.name() + "' have not reported the load of their table");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private <T> T callOnLoop(Supplier<T> call) throws IOException, InterruptedException {
    return KafkaClients.awaitResult(
        CompletableFuture.supplyAsync(call, environment.loop()), "the worker has failed");
  }
}
