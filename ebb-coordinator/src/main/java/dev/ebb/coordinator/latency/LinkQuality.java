package dev.ebb.coordinator.latency;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.EchoProbe;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import java.time.Duration;

/**
 * Measures a link by a series of echoes. A network that loses or delays packets slows a large share
 * of them. A stall of either end slows only one, however long it is, and a slow disk slows none.
 */
final class LinkQuality implements EchoProbe.Listener, Cancellable {
  private static final Duration ECHO_INTERVAL = Duration.ofMillis(10);
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(500);
  private static final int MAX_ECHO_COUNT = 400;
  private static final int MIN_SLOW_ECHO_COUNT = 4;

  /** With 10% packet loss, over that share of the echoes waits for a retransmission timer. */
  private static final double MIN_SLOW_ECHO_SHARE = 0.1;

  private final EventLoop loop;
  private final Network network;
  private final Address target;
  private EchoProbe probe;
  private Cancellable timer = () -> {};
  private long sendNanos;
  private int echoCount;
  private int slowEchoCount;

  LinkQuality(EventLoop loop, Network network, Address target) {
    this.loop = loop;
    this.network = network;
    this.target = target;
    probe = startProbe();
  }

  boolean isDegraded() {
    return slowEchoCount >= MIN_SLOW_ECHO_COUNT && slowEchoCount >= MIN_SLOW_ECHO_SHARE * echoCount;
  }

  @Override
  public void onAnswer(Incarnation responder) {
    if (loop.getNanoTime() - sendNanos >= EchoProbe.SLOW_ECHO_NANOS) {
      slowEchoCount++;
    }
    if (++echoCount == MAX_ECHO_COUNT) {
      echoCount /= 2;
      slowEchoCount /= 2;
    }
    timer = loop.schedule(ECHO_INTERVAL, this::sendRequest);
  }

  @Override
  public void onClose(boolean isRefused) {
    timer.cancel();
    timer = loop.schedule(RECONNECT_DELAY, () -> probe = startProbe());
  }

  @Override
  public void cancel() {
    probe.cancel();
    timer.cancel();
  }

  private EchoProbe startProbe() {
    sendNanos = loop.getNanoTime();
    return EchoProbe.start(loop, network, target, this);
  }

  private void sendRequest() {
    sendNanos = loop.getNanoTime();
    probe.sendRequest();
  }
}
