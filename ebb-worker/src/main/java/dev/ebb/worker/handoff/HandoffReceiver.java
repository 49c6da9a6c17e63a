package dev.ebb.worker.handoff;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.ClockOffset;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.cluster.trace.WaitKind;
import dev.ebb.worker.context.PipelineContext;
import dev.ebb.worker.context.WorkerResources;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.ingress.SliceIntake;
import dev.ebb.worker.input.ArrivingTasks;
import dev.ebb.worker.task.Task;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Offers incoming slices to their tasks, and acknowledges whole frames once they are durable. */
final class HandoffReceiver implements Receiver<HandoffMessage> {
  private static final Logger LOG = LoggerFactory.getLogger(HandoffReceiver.class);

  /** An ack only frees the sender's memory, so it can wait for a frame that goes there anyway. */
  private static final long MAX_ACK_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  /** Well within the ack timeout of a direct link. That of a relayed one leaves no time. */
  private static final Duration MAX_DEFERRAL = Duration.ofSeconds(2);

  /** Bounds the age of a slice whose origin time is from a wrong clock. */
  private static final long MAX_AGE_MS = 2000;

  private final WorkerResources resources;
  private final PipelineContext pipeline;
  private final NodeId self;
  private final Function<TaskId, @Nullable Task> tasks;
  private final ArrivingTasks arrivals;
  private final BiConsumer<NodeId, HandoffMessage.Ack> onAck;
  private final Map<Connection<HandoffMessage>, Session> sessions = new HashMap<>();
  private final List<Session> sessionsWithAcks = new ArrayList<>();

  HandoffReceiver(
      WorkerResources resources,
      PipelineContext pipeline,
      NodeId self,
      Function<TaskId, @Nullable Task> tasks,
      ArrivingTasks arrivals,
      BiConsumer<NodeId, HandoffMessage.Ack> onAck) {
    this.arrivals = arrivals;
    this.onAck = onAck;
    this.resources = resources;
    this.pipeline = pipeline;
    this.self = self;
    this.tasks = tasks;
  }

  /** Offers each new ack to {@code frameCarrier}, and sends those that cannot wait for one. */
  void sendAcks(BiPredicate<NodeId, HandoffMessage.Ack> frameCarrier) {
    long nowNanos = resources.loop().getNanoTime();
    sessionsWithAcks.removeIf(session -> session.trySendAck(frameCarrier, nowNanos));
  }

  @Override
  public void onMessage(Connection<HandoffMessage> connection, HandoffMessage message) {
    if (!(message instanceof HandoffMessage.Frame frame)
        || !sessions
            .computeIfAbsent(connection, _ -> new Session(connection, frame))
            .tryReceive(frame)) {
      connection.close();
      onClose(connection);
    }
  }

  @Override
  public void onClose(Connection<HandoffMessage> connection) {
    sessions.remove(connection);
  }

  private final class Session {
    private final Connection<HandoffMessage> connection;
    private final NodeId sender;
    private final long linkId;
    private final ClockOffset clockOffset = new ClockOffset();
    private long receivedFrameCount;
    private long frameCount;
    private long durableFrameCount;
    private long acknowledgedFrameCount;
    private long refusalCount;
    private long ackDeadlineNanos;
    private boolean isPrompt;

    Session(Connection<HandoffMessage> connection, HandoffMessage.Frame firstFrame) {
      this.connection = connection;
      sender = firstFrame.sender();
      linkId = firstFrame.linkId();
    }

    /**
     * Returns false if {@code frame} is malformed, or would queue behind a stalled log. A new
     * session is then answered from the checkpoints: the sender's replay may need that to end, and
     * to free the disks.
     */
    boolean tryReceive(HandoffMessage.Frame frame) {
      boolean isLogStalled = resources.groupCommit().isStalled();
      if (isLogStalled && durableFrameCount < receivedFrameCount) {
        return false;
      }
      long offsetMs =
          clockOffset.updateOffsetMs(frame.sendTimeMs(), resources.loop().getWallTimeMs());
      List<Input.Slice> slices;
      try {
        slices = decodeSlices(frame, offsetMs);
      } catch (DecodingException e) {
        LOG.warn("Refusing a frame from {}: {}", sender, e.getMessage());
        return false;
      }
      frame.acks().forEach(ack -> onAck.accept(sender, ack));
      receivedFrameCount++;
      arrivals.deliverInput(
          task -> slices.stream().anyMatch(slice -> slice.target().equals(task)),
          () -> admitFrame(frame, slices, offsetMs, isLogStalled));
      return true;
    }

    private void admitFrame(
        HandoffMessage.Frame frame, List<Input.Slice> slices, long offsetMs, boolean isLogStalled) {
      offerSlices(frame, slices, offsetMs, isLogStalled);
      long newFrameCount = ++frameCount;
      if (isLogStalled) {
        onDurable(newFrameCount, /* needsPromptAck= */ true);
        return;
      }
      boolean needsPromptAck = frame.needsPromptAck();
      Duration maxDeferral = linkId == HandoffMessage.NO_LINK_ID ? Duration.ZERO : MAX_DEFERRAL;
      resources
          .groupCommit()
          .whenSlicesDurable(maxDeferral, () -> onDurable(newFrameCount, needsPromptAck));
    }

    boolean trySendAck(BiPredicate<NodeId, HandoffMessage.Ack> frameCarrier, long nowNanos) {
      var ack = new HandoffMessage.Ack(linkId, durableFrameCount, refusalCount, isPrompt);
      if (linkId == HandoffMessage.NO_LINK_ID || !frameCarrier.test(sender, ack)) {
        if (!isPrompt && nowNanos - ackDeadlineNanos < 0) {
          return false;
        }
        connection.send(ack);
      }
      acknowledgedFrameCount = durableFrameCount;
      isPrompt = false;
      return true;
    }

    /** Returns the slices with their origin times on this worker's clock. */
    private List<Input.Slice> decodeSlices(HandoffMessage.Frame frame, long offsetMs) {
      List<Input.Slice> slices = frame.content().readSlices(frame.sendTimeMs() + offsetMs);
      slices.forEach(slice -> SliceValidator.validateSlice(slice, pipeline.versions().getLayout()));
      return slices;
    }

    /** While {@code isLogStalled}, no task admits a slice, so only duplicates are accepted. */
    private void offerSlices(
        HandoffMessage.Frame frame, List<Input.Slice> slices, long offsetMs, boolean isLogStalled) {
      var oldestIndexes = new IntOpenHashSet(frame.oldestIndexes());
      var tracesByIndex = new Int2ObjectOpenHashMap<Trace>(frame.tracesByIndex());
      var refusedIndexes = new ArrayList<Integer>();
      var sourceChains = new BitSet();
      long recordCount = 0;
      long nowMs = resources.loop().getWallTimeMs();
      long originTimeMs = nowMs;
      for (int index = 0; index < slices.size(); ) {
        TaskId target = slices.get(index).target();
        Task task = tasks.apply(target);
        try (SliceIntake intake =
            task == null || (isLogStalled && !task.getLog().isCheckpointed())
                ? null
                : task.openSliceIntake()) {
          for (; index < slices.size() && slices.get(index).target().equals(target); index++) {
            Input.Slice slice = slices.get(index);
            Trace trace = receiveTrace(tracesByIndex.get(index), offsetMs);
            if (intake != null && intake.offerSlice(slice, oldestIndexes.contains(index), trace)) {
              sourceChains.set(slice.source().chain());
              recordCount += slice.recordCount();
              if (pipeline.versions().isPromptTarget(target.chain())) {
                originTimeMs = Math.min(originTimeMs, slice.originTimeMs());
              }
            } else {
              refusedIndexes.add(index);
            }
          }
        }
      }
      reportArrival(
          sourceChains, recordCount, Duration.ofMillis(Math.min(nowMs - originTimeMs, MAX_AGE_MS)));
      if (!refusedIndexes.isEmpty()) {
        refusalCount++;
        connection.send(new HandoffMessage.Nack(frameCount, refusedIndexes));
      }
    }

    private void reportArrival(BitSet sourceChains, long recordCount, Duration age) {
      for (int chain = sourceChains.nextSetBit(0);
          chain >= 0;
          chain = sourceChains.nextSetBit(chain + 1)) {
        if (pipeline.versions().isPromptSender(chain)) {
          resources.groupCommit().onUrgentSlices(chain, sender, age);
        }
      }
      if (!sender.equals(self)) {
        resources.metrics().addRemoteRecords(recordCount);
      }
    }

    private @Nullable Trace receiveTrace(@Nullable Trace trace, long offsetMs) {
      if (trace == null) {
        return null;
      }
      long nowMs = resources.loop().getWallTimeMs();
      return trace.shiftEndTime(offsetMs).extendUntil(nowMs, WaitKind.HANDOFF, self, sender);
    }

    private void onDurable(long newDurableFrameCount, boolean needsPromptAck) {
      if (durableFrameCount == acknowledgedFrameCount) {
        sessionsWithAcks.add(this);
        ackDeadlineNanos = resources.loop().getNanoTime() + MAX_ACK_DELAY_NANOS;
      }
      isPrompt |= needsPromptAck;
      durableFrameCount = newDurableFrameCount;
    }
  }
}
