package dev.ebb.worker.handoff;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.StallTimers;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.worker.context.FlushRequest;
import dev.ebb.worker.ingress.TableFlusher;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries the messages of a worker's {@link TableFlusher}s, which repeat lost ones. */
public final class FlushTransport implements AutoCloseable {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  /** A request, or its answer. */
  private record FlushMessage(FlushRequest request, boolean isAnswer) {}

  private static final Protocol<FlushMessage> PROTOCOL =
      new Protocol<>("table-flush", 1, FlushMessage.class);

  private final EventLoop loop;
  private final Network network;
  private final ControlPlane control;
  private final Function<TaskId, @Nullable Task> tasks;
  private final Map<Incarnation, Connection<FlushMessage>> connections = new LinkedHashMap<>();
  private final Set<Connection<FlushMessage>> answeredConnections = new HashSet<>();
  private final StallTimers stallTimers;
  private final Cancellable listener;

  public FlushTransport(
      EventLoop loop,
      Network network,
      ControlPlane control,
      Function<TaskId, @Nullable Task> tasks) {
    this.loop = loop;
    this.network = network;
    this.control = control;
    this.tasks = tasks;
    stallTimers = new StallTimers(loop, control);
    listener = network.listen(PROTOCOL, loop, this::handleMessage);
  }

  /** The route is no older than any that a slice took, so its owner has all acknowledged slices. */
  public void sendRequest(FlushRequest request) {
    Route route = control.getRoute(request.target());
    Member owner = route == null ? null : control.findLiveMember(route.owner());
    if (owner != null) {
      stallTimers.recordRequest(owner.getIncarnation());
      openConnection(owner).send(new FlushMessage(request, /* isAnswer= */ false));
    }
  }

  @Override
  public void close() {
    listener.cancel();
    connections.values().forEach(Connection::close);
  }

  private Connection<FlushMessage> openConnection(Member peer) {
    Connection<FlushMessage> connection = connections.get(peer.getIncarnation());
    if (connection == null || !connection.isOpen()) {
      connection =
          network.connect(
              peer.descriptor().address(),
              PROTOCOL,
              loop,
              (source, message) -> {
                stallTimers.recordAnswer(peer.getIncarnation());
                handleMessage(source, message);
              });
      connections.put(peer.getIncarnation(), connection);
      closeWhenIdle(peer.getIncarnation(), connection);
    }
    return connection;
  }

  /** This also replaces a connection that has failed without notice. */
  private void closeWhenIdle(Incarnation peer, Connection<FlushMessage> connection) {
    loop.schedule(
        IDLE_TIMEOUT,
        () -> {
          if (answeredConnections.remove(connection)) {
            closeWhenIdle(peer, connection);
          } else {
            connection.close();
            connections.remove(peer, connection);
          }
        });
  }

  private void handleMessage(Connection<FlushMessage> connection, FlushMessage message) {
    FlushRequest request = message.request;
    Task task = tasks.apply(message.isAnswer ? request.source() : request.target());
    if (task == null || !task.isRunning()) {
      return;
    }
    if (message.isAnswer) {
      answeredConnections.add(connection);
      task.getInput().getTableFlusher().onFlushed(request);
    } else {
      task.getInput()
          .getTableFlusher()
          .onRequest(
              request, () -> connection.send(new FlushMessage(request, /* isAnswer= */ true)));
    }
  }
}
