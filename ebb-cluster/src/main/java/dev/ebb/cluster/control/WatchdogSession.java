package dev.ebb.cluster.control;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Command;
import org.jspecify.annotations.Nullable;

/** A worker's second session with the leader, on a loop that user code cannot block. */
public final class WatchdogSession implements AutoCloseable {
  private final LeaderConnection leader;
  private @Nullable ControlMessage latestMessage;
  private Runnable onOutcome = () -> {};

  WatchdogSession(
      EventLoop loop, Network network, CoordinatorList coordinators, Incarnation worker) {
    leader = new LeaderConnection(loop, network, coordinators, worker, this::handleMessage);
  }

  /** See {@link ControlMessage.Blocked}. */
  public void reportBlockingCall(String call) {
    send(new ControlMessage.Blocked(call));
  }

  /** Submits the session's only command, to each new leader until one has answered. */
  public void submit(Command command, Runnable callback) {
    onOutcome = callback;
    send(new ControlMessage.Submit(/* requestId= */ 0, command));
  }

  @Override
  public void close() {
    leader.close();
  }

  private void send(ControlMessage message) {
    latestMessage = message;
    leader.send(message);
  }

  private void handleMessage(ControlMessage message) {
    if (message instanceof ControlMessage.View && latestMessage != null) {
      leader.send(latestMessage);
    } else if (message instanceof ControlMessage.Update update && !update.responses().isEmpty()) {
      onOutcome.run();
    }
  }
}
