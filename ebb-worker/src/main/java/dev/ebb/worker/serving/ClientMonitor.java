package dev.ebb.worker.serving;

import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.ControlMessage.Problem;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.Referral;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.runtime.eventtime.ProducerTracker;
import dev.ebb.worker.context.ClientOutage;
import dev.ebb.worker.topic.ClientObserver;
import dev.ebb.worker.trace.Tracer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Watches whether Kafka clients reach this worker, and reports to which workers it refers them.
 * When they fall silent, it probes the path of the last one, so that event time can wait for the
 * producers that an outage holds back.
 */
final class ClientMonitor implements ClientObserver, AutoCloseable {
  /** Two topics on each of 1,000 workers fit. Clients repeat the lookups that matter. */
  private static final int MAX_REPORTED_REFERRALS = 2048;

  /** A probe follows an idle second, and the next check sees it. */
  private static final long MAX_DETECTION_NANOS = Duration.ofMillis(1500).toNanos();

  private final EventLoop loop;
  private final ControlPlane control;
  private final Tracer tracer;
  private final Cancellable timer;
  private final DetourDetector detours;
  private final Set<Referral> referrals = new LinkedHashSet<>();
  private boolean hasReceivedBytes;
  private @Nullable Path latestPath;
  private @Nullable Cancellable probes;
  private long silenceStartNanos;

  /** The start of the interruption that the last check has found. */
  private @Nullable Long interruptionStartNanos;

  private @Nullable ClientOutage latestOutage;

  ClientMonitor(EventLoop loop, ControlPlane control, Tracer tracer) {
    this.loop = loop;
    this.control = control;
    this.tracer = tracer;
    detours = new DetourDetector(loop::getNanoTime, control::reportDetours);
    silenceStartNanos = loop.getNanoTime();
    timer = new AlignedTimer(loop, ControlMessage.HEARTBEAT_INTERVAL, this::checkClients);
    control.addListener(
        new ControlPlane.Listener() {
          @Override
          public void onReferrals(List<Referral> received) {
            // A reset or a proxy that hangs leaves no unanswered probe.
            if (detours.recordReferrals(received)) {
              recordOutage(silenceStartNanos - ControlMessage.HEARTBEAT_INTERVAL.toNanos());
            }
          }
        });
  }

  @Override
  public void onBytesReceived(Path path) {
    latestPath = path;
    hasReceivedBytes = true;
    detours.recordClientBytes();
  }

  @Override
  public void onReferral(Referral referral) {
    if (referrals.size() < MAX_REPORTED_REFERRALS
        && !referral.worker().equals(control.getSelf().getNodeId())) {
      referrals.add(referral);
    }
  }

  @Override
  public void onConnectionClosed(long sessionId) {
    tracer.onSessionClosed(sessionId);
  }

  @Override
  public void onConnectionsRefused(String description) {
    control.reportProblem(new Problem(Problem.Resource.CLIENT_CONNECTIONS, description));
  }

  @Override
  public void close() {
    timer.cancel();
    stopProbes();
  }

  /** See {@link DetourDetector#recordRequest}. */
  void onPartitionRequest() {
    detours.recordRequest();
  }

  @Nullable ClientOutage findLatestOutage() {
    return latestOutage;
  }

  private void checkClients() {
    checkInterruption();
    if (hasReceivedBytes) {
      hasReceivedBytes = false;
      silenceStartNanos = loop.getNanoTime();
      stopProbes();
    } else if (latestPath != null && probes == null) {
      probes = latestPath.startProbes();
    }
    detours.checkExpiry();
    if (!referrals.isEmpty()) {
      control.reportReferrals(List.copyOf(referrals));
      referrals.clear();
    }
  }

  /** It takes two failed checks in a row, since a probe is unanswered for each round trip. */
  private void checkInterruption() {
    long nowNanos = loop.getNanoTime();
    if (hasReceivedBytes || latestPath == null || !latestPath.isInterrupted()) {
      interruptionStartNanos = null;
    } else if (interruptionStartNanos == null) {
      interruptionStartNanos =
          nowNanos
              - Math.min(
                  nowNanos - silenceStartNanos + ControlMessage.HEARTBEAT_INTERVAL.toNanos(),
                  MAX_DETECTION_NANOS);
    } else {
      recordOutage(interruptionStartNanos);
      detours.recordInterruption();
    }
  }

  private void recordOutage(long startNanos) {
    long startMs = TimeUnit.NANOSECONDS.toMillis(startNanos);
    // The client's host may be gone for good.
    long maxEndMs = startMs + ProducerTracker.MAX_REQUEST_TIMEOUT_MS;
    latestOutage =
        new ClientOutage(
            startMs, Math.min(TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime()), maxEndMs));
  }

  private void stopProbes() {
    if (probes != null) {
      probes.cancel();
      probes = null;
    }
  }
}
