package dev.ebb.worker.serving;

import dev.ebb.api.compat.FeatureLevel;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.ControlMessage.ClientActivity.Evidence;
import dev.ebb.cluster.control.ControlMessage.Problem;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.runtime.eventtime.ProducerTracker;
import dev.ebb.worker.context.ClientOutage;
import dev.ebb.worker.topic.ClientObserver;
import dev.ebb.worker.trace.Tracer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells the leader that clients reach this worker, in the packet of a heartbeat. When they fall
 * silent, it probes the path of the last one, and resumes its reports unless that is interrupted.
 * Clients that are slow or have nothing to send thus cause no suspicion. A closed connection proves
 * nothing, and the reports say so.
 */
final class ClientActivityReporter implements ClientObserver, AutoCloseable {
  private static final int MAX_REPORTED_CLIENTS = 8;
  private static final int MAX_CLIENT_ID_LENGTH = 100;

  /** A report before the first probe would delay the detection of a cut path. */
  private static final long PROBE_DELAY_NANOS = Duration.ofMillis(1250).toNanos();

  /** A probe follows an idle second, and the next check sees it. */
  private static final long MAX_DETECTION_NANOS = Duration.ofMillis(1500).toNanos();

  private static final Revision INTERRUPTION_REPORT_LEVEL = Revision.V5;

  private final EventLoop loop;
  private final ControlPlane control;
  private final Tracer tracer;
  private final Cancellable timer;
  private final Set<ControlMessage.ClientActivity.Client> refreshingClients = new LinkedHashSet<>();
  private boolean hasReceivedBytes;
  private @Nullable Path latestPath;
  private @Nullable Cancellable probes;
  private long silenceStartNanos;

  /** The start of the interruption that the last check has found. */
  private @Nullable Long interruptionStartNanos;

  private @Nullable ClientOutage latestOutage;

  ClientActivityReporter(EventLoop loop, ControlPlane control, Tracer tracer) {
    this.loop = loop;
    this.control = control;
    this.tracer = tracer;
    timer = new AlignedTimer(loop, ControlMessage.HEARTBEAT_INTERVAL, this::sendReport);
  }

  @Override
  public void onBytesReceived(Path path) {
    latestPath = path;
    hasReceivedBytes = true;
  }

  @Override
  public void onMetadataRefresh(String host, String clientId) {
    if (refreshingClients.size() < MAX_REPORTED_CLIENTS) {
      String idPrefix = clientId.substring(0, Math.min(clientId.length(), MAX_CLIENT_ID_LENGTH));
      refreshingClients.add(new ControlMessage.ClientActivity.Client(host, idPrefix));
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

  @Nullable ClientOutage findLatestOutage() {
    return latestOutage;
  }

  private void sendReport() {
    Evidence evidence = checkInterruption() ? Evidence.INTERRUPTION : getEvidence();
    if (checkReachability()
        || (evidence == Evidence.INTERRUPTION
            && !FeatureLevel.getActive().isBefore(INTERRUPTION_REPORT_LEVEL))) {
      control.reportClientActivity(
          new ControlMessage.ClientActivity(List.copyOf(refreshingClients), evidence));
      refreshingClients.clear();
    }
  }

  /** Returns whether two checks in a row have failed. A probe is unanswered for each round trip. */
  private boolean checkInterruption() {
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
      long startMs = TimeUnit.NANOSECONDS.toMillis(interruptionStartNanos);
      // The client's host may be gone for good.
      long maxEndMs = startMs + ProducerTracker.MAX_REQUEST_TIMEOUT_MS;
      latestOutage =
          new ClientOutage(startMs, Math.min(TimeUnit.NANOSECONDS.toMillis(nowNanos), maxEndMs));
      return true;
    }
    return false;
  }

  private Evidence getEvidence() {
    if (hasReceivedBytes) {
      return Evidence.TRAFFIC;
    }
    return latestPath == null || latestPath.isClosed() ? Evidence.NONE : Evidence.PROBES;
  }

  private boolean checkReachability() {
    if (hasReceivedBytes) {
      hasReceivedBytes = false;
      silenceStartNanos = loop.getNanoTime();
      stopProbes();
      return true;
    }
    if (latestPath == null) {
      return false;
    }
    if (probes == null) {
      probes = latestPath.startProbes();
      return false;
    }
    return loop.getNanoTime() - silenceStartNanos >= PROBE_DELAY_NANOS
        && !latestPath.isInterrupted();
  }

  private void stopProbes() {
    if (probes != null) {
      probes.cancel();
      probes = null;
    }
  }
}
