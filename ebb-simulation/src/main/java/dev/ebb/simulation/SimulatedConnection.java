package dev.ebb.simulation;

import dev.ebb.api.codec.Codec;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** One end of a connection. Messages go through the protocol's codec. */
final class SimulatedConnection<M> implements Connection<M>, Pipe.Reader {
  private final SimulatedNetwork network;
  private final Codec<M> codec;
  private final EventLoop loop;
  private final Receiver<M> receiver;
  private final Pipe inbound;
  private final Pipe outbound;
  private boolean isOpen = true;
  private boolean isRefused;

  SimulatedConnection(
      SimulatedNetwork network,
      Protocol<M> protocol,
      EventLoop loop,
      Receiver<M> receiver,
      Pipe inbound,
      Pipe outbound) {
    this.network = network;
    this.codec = protocol.codec();
    this.loop = loop;
    this.receiver = receiver;
    this.inbound = inbound;
    this.outbound = outbound;
    inbound.setReader(this);
  }

  @Override
  public void send(M message) {
    if (!isOpen) {
      return;
    }
    byte[] frame = codec.toByteArray(message);
    if (frame.length > Network.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "message of " + frame.length + " bytes exceeds " + Network.MAX_MESSAGE_BYTES);
    }
    recordTraffic(frame);
    outbound.write(Objects.requireNonNull(message), frame);
  }

  @Override
  public long getQueuedBytes() {
    return isOpen ? outbound.getUnreadBytes() : 0;
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public boolean isRefused() {
    return isRefused;
  }

  void markRefused() {
    isRefused = true;
  }

  @Override
  public void close() {
    if (isOpen) {
      isOpen = false;
      outbound.close();
      network.removeConnection(this);
    }
  }

  @Override
  public void onFrame(byte[] frame) {
    loop.execute(
        () -> {
          inbound.markRead(frame);
          if (isOpen) {
            recordTraffic(frame);
            receiver.onMessage(this, codec.fromByteArray(frame));
          }
        });
  }

  @Override
  public void onEnd() {
    loop.execute(this::fail);
  }

  /** Closes the connection and tells its own receiver. */
  void fail() {
    if (isOpen) {
      close();
      receiver.onClose(this);
    }
  }

  /** Closes the connection of a crashed process. */
  void reset(RandomGenerator random) {
    outbound.dropSuffix(random);
    close();
  }

  /** Breaks the connection of a running process. Both ends learn of it. */
  void interrupt(RandomGenerator random) {
    loop.execute(
        () -> {
          if (isOpen && !outbound.isLocal()) {
            outbound.dropSuffix(random);
            fail();
          }
        });
  }

  private void recordTraffic(byte[] frame) {
    if (!outbound.isLocal()) {
      network.recordMessage(frame.length);
    }
  }
}
