package dev.ebb.worker.handoff;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.metrics.WorkerMetrics;
import dev.ebb.worker.output.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The connection on which this worker sends slices to one peer, and the frames in flight on it. */
final class PeerLink implements Receiver<HandoffMessage>, Channel.Transmitter {
  private static final int MAX_FRAME_BYTES = 1 << 20;
  private static final int MAX_QUEUED_BYTES = 4 << 20;
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /**
   * What the links of one worker share.
   *
   * @param isSingleMachine whether all workers have loopback addresses
   * @param onFailure runs when slices must be sent again
   */
  record Context(
      EventLoop loop,
      NodeId self,
      RelayPolicy policy,
      WorkerMetrics metrics,
      boolean isSingleMachine,
      Runnable onFailure) {}

  private record SentSlice(Channel channel, long sequence, int attempt) {}

  private record OpenSlice(
      Input.Slice slice, SentSlice sent, boolean isOldest, @Nullable Trace trace) {}

  /** A refused slice is replaced by null. */
  private record SentFrame(long sendNanos, List<@Nullable SentSlice> slices) {}

  private final EventLoop loop;
  private final Context context;
  private final long id;
  private final Runnable onProgress;
  private final NodeId peer;
  private final boolean isRemote;

  private final Connection<HandoffMessage> connection;
  private final List<SentFrame> framesInFlight = new ArrayList<>();
  private long receivedFrameCount;
  private long refusalCount;
  private HandoffMessage.Ack latestAck;
  private long lastSendNanos;
  private long lastAckNanos;

  /** By target, which then admits its slices together, and reads them from adjacent memory. */
  private final Map<TaskId, List<OpenSlice>> openSlices = new LinkedHashMap<>();

  private final List<HandoffMessage.Ack> openAcks = new ArrayList<>();
  private int openBytes;
  private long openRecordCount;
  private boolean needsPromptAck;

  PeerLink(
      Context context,
      NodeId peer,
      long id,
      Runnable onProgress,
      Function<Receiver<HandoffMessage>, Connection<HandoffMessage>> connector) {
    this.context = context;
    this.peer = peer;
    this.id = id;
    this.onProgress = onProgress;
    loop = context.loop;
    isRemote = !peer.equals(context.self);
    latestAck = new HandoffMessage.Ack(id, 0, 0, /* isPrompt= */ false);

    lastSendNanos = loop.getNanoTime();
    lastAckNanos = lastSendNanos;
    connection = connector.apply(this);
  }

  long getId() {
    return id;
  }

  boolean isIdle(long nowNanos) {
    return nowNanos - lastSendNanos > IDLE_TIMEOUT_NANOS;
  }

  /** Closes the connection if every frame has its ack, and returns whether it has. */
  boolean closeIfDrained() {
    if (framesInFlight.isEmpty()) {
      connection.close();
    }
    return framesInFlight.isEmpty();
  }

  boolean isWritable() {
    return connection.getQueuedBytes() < MAX_QUEUED_BYTES;
  }

  /** A slow link is not stalled, however many frames wait, as long as acks keep arriving. */
  boolean isStalled(long nowNanos) {
    return !framesInFlight.isEmpty()
        && Math.min(nowNanos - framesInFlight.getFirst().sendNanos, nowNanos - lastAckNanos)
            >= MetadataClient.STALL_TIMEOUT.toNanos();
  }

  boolean isHealthy(long nowNanos, long ackTimeoutNanos) {
    return connection.isOpen()
        && (framesInFlight.isEmpty()
            || nowNanos - framesInFlight.getFirst().sendNanos < ackTimeoutNanos);
  }

  @Override
  public void transmitSlice(Channel channel, Input.Slice slice, @Nullable Trace trace) {
    var sent = new SentSlice(channel, slice.sequence(), channel.getAttempt());
    openSlices
        .computeIfAbsent(slice.target(), _ -> new ArrayList<>())
        .add(new OpenSlice(slice, sent, channel.isRetryingOldestSlice(slice.sequence()), trace));
    openBytes += slice.payload().length();
    openRecordCount += slice.recordCount();
    needsPromptAck |= channel.needsPromptAcknowledgement();
    if (openBytes >= MAX_FRAME_BYTES) {
      flush();
    }
  }

  /** Adds {@code ack} to the next frame, and returns false if none is about to leave. */
  boolean tryAddAck(HandoffMessage.Ack ack) {
    return !openSlices.isEmpty() && connection.isOpen() && openAcks.add(ack);
  }

  void flush() {
    if (openSlices.isEmpty()) {
      return;
    }
    var slices = new ArrayList<Input.Slice>();
    var sentSlices = new ArrayList<@Nullable SentSlice>();
    var oldestIndexes = new ArrayList<Integer>();
    var tracesByIndex = new HashMap<Integer, Trace>();
    for (List<OpenSlice> targetSlices : openSlices.values()) {
      for (OpenSlice open : targetSlices) {
        if (open.isOldest) {
          oldestIndexes.add(slices.size());
        }
        if (open.trace != null) {
          tracesByIndex.put(slices.size(), open.trace);
        }
        slices.add(open.slice);
        sentSlices.add(open.sent);
      }
    }
    long sendTimeMs = loop.getWallTimeMs();
    FrameContent content =
        isRemote && !context.isSingleMachine
            ? FrameContent.Packed.packSlices(slices, sendTimeMs, openBytes)
            : new FrameContent.Plain(slices);
    countFrame();
    lastSendNanos = loop.getNanoTime();
    connection.send(
        new HandoffMessage.Frame(
            context.self,
            id,
            sendTimeMs,
            content,
            oldestIndexes,
            tracesByIndex,
            needsPromptAck,
            List.copyOf(openAcks)));
    openAcks.clear();
    framesInFlight.add(new SentFrame(lastSendNanos, sentSlices));
    openSlices.clear();
    openBytes = 0;
    openRecordCount = 0;
    needsPromptAck = false;
  }

  /** Closes the connection, and has the channels send again what was in flight. */
  void close() {
    connection.close();
    framesInFlight.forEach(frame -> frame.slices.forEach(this::reportFailure));
    framesInFlight.clear();
  }

  void onAck(HandoffMessage.Ack ack) {
    // A closed link has dropped the frames that the ack counts.
    if (!connection.isOpen() || ack.frameCount() > receivedFrameCount + framesInFlight.size()) {
      close();
    } else if (ack.frameCount() > latestAck.frameCount()) {
      latestAck = ack;
      applyAck();
    }
  }

  @Override
  public void onMessage(Connection<HandoffMessage> source, HandoffMessage message) {
    switch (message) {
      case HandoffMessage.Nack refusal when namesSentSlices(refusal) -> {
        SentFrame frame = framesInFlight.get((int) (refusal.frameNumber() - receivedFrameCount));
        refusal.sliceIndexes().forEach(index -> reportFailure(frame.slices.set(index, null)));
        refusalCount++;
        applyAck();
      }
      case HandoffMessage.Ack ack -> onAck(ack);
      default -> close();
    }
  }

  @Override
  public void onClose(Connection<HandoffMessage> source) {
    close();
  }

  private void countFrame() {
    if (!isRemote) {
      context.metrics.addLocalRecords(openRecordCount);
      return;
    }
    context.policy.recordFrame(openBytes);
    context.metrics.addRemoteRecords(openRecordCount);
    if (!context.policy.shouldRelay()) {
      context.metrics.addPeer(peer);
    }
  }

  private void applyAck() {
    if (latestAck.refusalCount() > refusalCount || latestAck.frameCount() == receivedFrameCount) {
      return;
    }
    if (isRemote) {
      lastAckNanos = loop.getNanoTime();
      context.policy.recordAck(lastAckNanos - framesInFlight.getFirst().sendNanos);
      onProgress.run();
    }
    for (; receivedFrameCount < latestAck.frameCount(); receivedFrameCount++) {
      acknowledgeFrame(framesInFlight.removeFirst());
    }
  }

  private boolean namesSentSlices(HandoffMessage.Nack refusal) {
    long frameIndex = refusal.frameNumber() - receivedFrameCount;
    if (frameIndex < 0 || frameIndex >= framesInFlight.size()) {
      return false;
    }
    int sliceCount = framesInFlight.get((int) frameIndex).slices.size();
    return refusal.sliceIndexes().stream().allMatch(index -> index >= 0 && index < sliceCount);
  }

  private static void acknowledgeFrame(SentFrame frame) {
    for (SentSlice slice : frame.slices) {
      if (slice != null) {
        slice.channel.onAcknowledged(slice.sequence);
      }
    }
  }

  private void reportFailure(@Nullable SentSlice slice) {
    if (slice != null) {
      slice.channel.onFailed(slice.sequence, slice.attempt, loop.getNanoTime());
      context.onFailure.run();
    }
  }
}
