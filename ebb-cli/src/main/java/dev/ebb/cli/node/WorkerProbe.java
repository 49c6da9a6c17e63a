package dev.ebb.cli.node;

import dev.ebb.admin.monitoring.ProcessUsage;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks the {@link WorkerProcess} at {@code worker} what its node's HTTP port reports. */
record WorkerProbe(EventLoop loop, Network network, Address worker) {
  /** Longer than the monitoring routes wait, so that a silent worker fails them. */
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(10);

  private static final Protocol<Message> PROTOCOL =
      new Protocol<>("worker-probe", 1, Message.class);

  private static final Answer ABSENT_WORKER =
      new Answer(null, "the node's worker process is starting");

  sealed interface Message {}

  /** Only the check of the readiness waits for the loop that runs user code. */
  record Request(boolean checksReadiness) implements Message {}

  record Answer(@Nullable ProcessUsage usage, @Nullable String readinessProblem)
      implements Message {}

  /** Answers for {@code monitor} in the worker's process. */
  static void serveRequests(EventLoop loop, Network network, NodeMonitor monitor) {
    var _ =
        network.listen(
            PROTOCOL,
            loop,
            (connection, message) ->
                loop.whenSucceeded(
                    message.equals(new Request(/* checksReadiness= */ true))
                        ? monitor.findReadinessProblem()
                        : CompletableFuture.completedFuture(Optional.<String>empty()),
                    problem ->
                        connection.send(new Answer(ProcessUsage.measure(), problem.orElse(null)))));
  }

  /** The result is empty while the process restarts. */
  CompletableFuture<Optional<ProcessUsage>> findUsage() {
    return sendRequest(new Request(/* checksReadiness= */ false))
        .thenApply(answer -> Optional.ofNullable(answer.usage()));
  }

  CompletableFuture<Optional<String>> findReadinessProblem() {
    return sendRequest(new Request(/* checksReadiness= */ true))
        .thenApply(answer -> Optional.ofNullable(answer.readinessProblem()));
  }

  private CompletableFuture<Answer> sendRequest(Request request) {
    var result = new CompletableFuture<Answer>();
    var receiver =
        new Receiver<Message>() {
          @Override
          public void onMessage(Connection<Message> connection, Message message) {
            result.complete(message instanceof Answer answer ? answer : ABSENT_WORKER);
            connection.close();
          }

          @Override
          public void onClose(Connection<Message> connection) {
            result.complete(ABSENT_WORKER);
          }
        };
    loop.execute(
        () -> {
          Connection<Message> connection = network.connect(worker, PROTOCOL, loop, receiver);
          connection.send(request);
          loop.schedule(CONNECTION_TIMEOUT, connection::close);
        });
    return result;
  }
}
