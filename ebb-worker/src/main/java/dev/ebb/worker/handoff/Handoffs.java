package dev.ebb.worker.handoff;

import dev.ebb.api.codec.Codec;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.worker.context.PipelineContext;
import dev.ebb.worker.context.WorkerResources;
import dev.ebb.worker.input.ArrivingTasks;
import dev.ebb.worker.output.Channel;
import dev.ebb.worker.relay.Tunnels;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the ready slices of all of a worker's channels, in one frame per peer, and receives those
 * of others. A message costs as much as a hundred records, so it flushes when a commit has released
 * slices, and the frames carry the acks. Only a failure or a new route causes another flush.
 */
public final class Handoffs implements AutoCloseable {
  private static final Duration PATH_UPDATE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(15);

  private final EventLoop loop;
  private final ControlPlane control;

  private final RelayPolicy policy;
  private final Cancellable listener;
  private final Tunnels<HandoffMessage> tunnels;
  private final PeerLinks links;
  private final HandoffReceiver receiver;
  private final Cancellable pathUpdates;
  private final List<Channel> readyChannels = new ArrayList<>();
  private boolean isRetryScheduled;

  /**
   * Starts to listen.
   *
   * @param relayLoop forwards the frames of other workers
   * @param relayThresholdScale multiplies the worker count from which frames are relayed
   */
  public Handoffs(
      WorkerResources resources,
      PipelineContext pipeline,
      EventLoop relayLoop,
      Network network,
      ControlPlane control,
      Function<TaskId, @Nullable Task> tasks,
      ArrivingTasks arrivals,
      double relayThresholdScale,
      boolean isSingleMachine) {
    this.control = control;
    loop = resources.loop();
    NodeId self = control.getSelf().getNodeId();
    policy = new RelayPolicy(relayThresholdScale);
    receiver = new HandoffReceiver(resources, pipeline, self, tasks, arrivals, this::onAck);
    listener = network.listen(HandoffMessage.PROTOCOL, loop, receiver);
    Codec<HandoffMessage> codec = HandoffMessage.PROTOCOL.codec();
    tunnels =
        new Tunnels<>(
            loop,
            relayLoop,
            network,
            control,
            codec,
            message -> message instanceof HandoffMessage.Ack ack && ack.isPrompt(),
            receiver,
            resources.groupCommit()::startHandoffRound);
    var context =
        new PeerLink.Context(
            loop, self, policy, resources.metrics(), isSingleMachine, this::scheduleRetry);
    links = new PeerLinks(context, network, control, tunnels);
    pathUpdates = new AlignedTimer(loop, PATH_UPDATE_INTERVAL, this::updatePaths);
    updatePaths();
  }

  /** Includes {@code channel} in every flush until it has nothing left to send. */
  public void addReadyChannel(Channel channel) {
    readyChannels.add(channel);
  }

  public void tick() {
    tunnels.updateTickSchedule();
    links.closeFailedLinks();
    flush();
  }

  public void flush() {
    long nowNanos = loop.getNanoTime();
    for (Channel channel : readyChannels) {
      Route route = control.getRoute(channel.getTarget());
      PeerLink link = route == null ? null : links.getLink(route.owner());
      if (route != null && link != null && link.isWritable()) {
        channel.transmit(route.owner(), nowNanos, link);
      }
    }
    readyChannels.removeIf(Channel::dequeueIfIdle);
    receiver.sendAcks(links::tryAddAck);
    links.flush();
  }

  public void onMembersChanged() {
    tunnels.onMembersChanged();
    links.onMembersChanged();
    policy.update(tunnels.getRelayMap().getWorkerCount());
  }

  @Override
  public void close() {
    pathUpdates.cancel();
    listener.cancel();
    links.close();
    tunnels.close();
    readyChannels.clear();
  }

  private void onAck(NodeId peer, HandoffMessage.Ack ack) {
    links.onAck(peer, ack);
  }

  /** A slice that waited for the next tick would just miss its target's commit. */
  private void scheduleRetry() {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      loop.schedule(
          RETRY_INTERVAL,
          () -> {
            isRetryScheduled = false;
            flush();
          });
    }
  }

  private void updatePaths() {
    policy.update(tunnels.getRelayMap().getWorkerCount());
    links.retireObsoleteLinks();
  }
}
