package dev.ebb.worker.serving;

import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.ControlMessage.Problem;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.ClientObserver;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Tells the leader about this worker's clients, in the packet of a heartbeat. */
final class ClientActivityReporter implements ClientObserver, AutoCloseable {
  private static final int MAX_REPORTED_CLIENTS = 8;
  private static final int MAX_CLIENT_ID_LENGTH = 100;

  private final ControlPlane control;
  private final Cancellable timer;
  private final Set<ControlMessage.ClientActivity.Client> refreshingClients = new LinkedHashSet<>();
  private boolean hasReceivedBytes;

  ClientActivityReporter(EventLoop loop, ControlPlane control) {
    this.control = control;
    timer = new AlignedTimer(loop, ControlMessage.HEARTBEAT_INTERVAL, this::sendReport);
  }

  @Override
  public void onBytesReceived() {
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
  public void onConnectionsRefused(String description) {
    control.reportProblem(new Problem(Problem.Resource.CLIENT_CONNECTIONS, description));
  }

  @Override
  public void close() {
    timer.cancel();
  }

  private void sendReport() {
    if (hasReceivedBytes) {
      control.reportClientActivity(
          new ControlMessage.ClientActivity(List.copyOf(refreshingClients)));
      hasReceivedBytes = false;
      refreshingClients.clear();
    }
  }
}
