package dev.ebb.connectors;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.control.ConnectorReport;
import dev.ebb.cluster.control.ConnectorReport.Problem;
import dev.ebb.cluster.control.ConnectorReport.Severity;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.connectors.common.Backoff;
import dev.ebb.connectors.common.ConnectorEnvironment;
import dev.ebb.connectors.common.ConnectorException;
import dev.ebb.connectors.common.ConnectorRuntime;
import dev.ebb.connectors.common.LoadedSettings;
import dev.ebb.connectors.common.Redactor;
import dev.ebb.connectors.sink.SinkRuntime;
import dev.ebb.connectors.source.KafkaSource;
import dev.ebb.gateway.rpc.RpcException;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads one revision of a connector, prepares it if that is this worker's job, and reports on it.
 */
final class ConnectorInstance {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectorInstance.class);

  private record Loaded(LoadedSettings settings, ConnectorRuntime runtime) {}

  private final ConnectorEnvironment environment;
  private final EventLoop loop;
  private final Runnable onStatusChanged;
  private final Redactor redactor;
  private final Backoff backoff;
  private Connector connector;
  private @Nullable Loaded loaded;

  /** Why the connector could not be loaded or prepared. */
  private @Nullable Problem startProblem;

  private @Nullable Severity loggedSeverity;
  private boolean isBusy;
  private boolean isStopping;
  private boolean hasStopped;

  ConnectorInstance(
      ConnectorEnvironment environment, Connector connector, Runnable onStatusChanged) {
    this.environment = environment;
    this.connector = connector;
    this.onStatusChanged = onStatusChanged;
    loop = environment.loop();
    redactor = new Redactor(connector.definition().settings().properties());
    backoff = new Backoff(loop);
  }

  /** Call it after each change of the connector or the routes, and once a second. */
  void followConnector(Connector latest) {
    connector = latest;
    TopicDescriptor topic = findTopic();
    if (isStopping) {
      return;
    }
    if (loaded == null) {
      runStep(() -> loadRuntime(latest.definition()), this::adoptRuntime);
    } else if (topic == null) {
      var absent =
          new TopicDescriptor(latest.definition().topic(), latest.definition().isSource(), 0);
      loaded.runtime.assignPartitions(latest, absent, Map.of());
    } else {
      followRoutes(loaded, topic);
    }
  }

  void stopConnector() {
    if (!isStopping) {
      isStopping = true;
      stopRuntime();
    }
  }

  boolean hasStopped() {
    return hasStopped;
  }

  ConnectorReport takeReport() {
    ConnectorRuntime.Progress progress =
        loaded == null
            ? new ConnectorRuntime.Progress(0, 0, 0, List.of())
            : loaded.runtime.takeProgress();
    Problem problem =
        Stream.of(
                findTopicProblem(),
                Stream.ofNullable(startProblem),
                Stream.ofNullable(loaded == null ? null : loaded.settings.getThreadProblem()),
                progress.problems().stream())
            .flatMap(problems -> problems)
            .max(Problem.SEVERITY_ORDER)
            .map(each -> new Problem(each.severity(), redactor.redactMessage(each.message())))
            .orElse(null);
    if (problem != null && problem.severity() != loggedSeverity) {
      LOG.warn("Connector '{}': {}", connector.getName(), problem.withoutReason().message());
    }
    loggedSeverity = problem == null ? null : problem.severity();
    return new ConnectorReport(
        connector.getName(),
        connector.revision(),
        progress.lagRecords(),
        progress.copiedRecords(),
        progress.skippedRecords(),
        problem);
  }

  private void followRoutes(Loaded current, TopicDescriptor topic) {
    var epochsByPartition = new TreeMap<Integer, Integer>();
    NodeId self = environment.control().getSelf().getNodeId();
    for (int partition = 0; partition < topic.partitionCount(); partition++) {
      TopicService.Leader leader = environment.topics().getLeader(topic, partition);
      if (leader != null && leader.broker().node().equals(self)) {
        epochsByPartition.put(partition, leader.epoch());
      }
    }
    Connector latest = connector;
    current.runtime.assignPartitions(latest, topic, epochsByPartition);
    if (epochsByPartition.containsKey(0) && current.runtime.needsPreparation(latest)) {
      runStep(
          () -> current.settings.callWithPlugins(() -> current.runtime.prepareConnector(latest)),
          this::submitPreparation);
    } else {
      startProblem = null;
    }
  }

  private <T> void runStep(Callable<T> step, Consumer<T> onSuccess) {
    if (!isBusy && !backoff.isWaiting()) {
      isBusy = true;
      loop.whenComplete(loop.offload(step), onSuccess, this::recordFailure);
    }
  }

  private Loaded loadRuntime(ConnectorDefinition definition) throws Exception {
    var settings =
        new LoadedSettings(definition.settings(), environment.content(), environment.directory());
    try {
      return new Loaded(
          settings,
          settings.callWithPlugins(
              () ->
                  definition.isSource()
                      ? KafkaSource.connect(environment, definition, settings.getProperties())
                      : SinkRuntime.create(environment, definition, settings)));
    } catch (Exception failure) {
      settings.close();
      throw failure;
    }
  }

  private void adoptRuntime(Loaded result) {
    loaded = result;
    finishStep(null);
    if (isStopping) {
      stopRuntime();
    } else {
      followConnector(connector);
    }
  }

  private void submitPreparation(ConnectorChange change) {
    loop.whenSucceeded(
        environment
            .control()
            .changeCatalog(new CatalogChange.ChangeConnector(connector.getName(), change)),
        outcome ->
            finishStep(
                outcome instanceof Outcome.Rejected(String reason)
                    ? describeRejection(reason)
                    : null));
  }

  /** An attached command waits to take over from the other connector. */
  private Problem describeRejection(String reason) {
    return connector.definition().isDetached()
            && reason.endsWith(ConnectorChange.PrepareSource.CONFLICT)
        ? new Problem(
            Severity.REFUSED, reason + "; stop it first, and this one resumes at its offsets")
        : new Problem(Severity.RETRYING, reason);
  }

  /**
   * A failure of the cluster passes without an operator. So may one with settings that a
   * preparation has accepted, and an outage of a Kafka cluster that the source has reached before.
   */
  private void recordFailure(Throwable failure) {
    boolean mayPass =
        failure instanceof RpcException
            || connector.state() == Connector.State.PREPARED
            || (connector.assignment() != null && ConnectorException.isOutage(failure));
    finishStep(
        ConnectorException.toProblem(failure, mayPass ? Severity.RETRYING : Severity.FAILED));
    if (isStopping && loaded == null) {
      stopRuntime();
    }
    onStatusChanged.run();
  }

  private void finishStep(@Nullable Problem problem) {
    isBusy = false;
    startProblem = problem;
    if (problem == null) {
      backoff.recordSuccess();
    } else {
      backoff.recordFailure();
    }
  }

  private void stopRuntime() {
    Loaded current = loaded;
    if (current == null) {
      hasStopped = !isBusy;
      return;
    }
    Runnable finishStop =
        () -> {
          hasStopped = true;
          onStatusChanged.run();
        };
    CompletableFuture<Boolean> closed =
        current
            .runtime
            .stopCopying()
            .thenCompose(
                _ ->
                    loop.offload(
                        () -> {
                          current.settings.close();
                          return true;
                        }));
    loop.whenComplete(closed, _ -> finishStop.run(), _ -> finishStop.run());
  }

  private @Nullable TopicDescriptor findTopic() {
    ConnectorDefinition definition = connector.definition();
    return environment.topics().getTopics().stream()
        .filter(
            topic ->
                topic.name().equals(definition.topic()) && topic.isInput() == definition.isSource())
        .findAny()
        .orElse(null);
  }

  private Stream<Problem> findTopicProblem() {
    ConnectorDefinition definition = connector.definition();
    return findTopic() != null
        ? Stream.empty()
        : Stream.of(
            new Problem(
                Severity.FAILED,
                "the pipeline has no %s topic '%s'"
                    .formatted(definition.isSource() ? "input" : "output", definition.topic())));
  }
}
