package dev.ebb.cli.local;

import dev.ebb.cli.provision.ProvisioningMessage;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The supervisor's side of the local provisioner, which starts and releases workers. */
final class ProvisioningServer {
  private static final Logger LOG = LoggerFactory.getLogger(ProvisioningServer.class);

  private ProvisioningServer() {}

  static void listen(EventLoop loop, Network network, Supervisor supervisor) {
    network.listen(
        ProvisioningMessage.PROTOCOL,
        loop,
        (connection, request) ->
            loop.whenComplete(
                loop.offload(() -> handleRequest(request, supervisor)),
                connection::send,
                failure -> {
                  LOG.warn("{} failed: {}", request, failure.toString());
                  connection.close();
                }));
  }

  private static ProvisioningMessage handleRequest(
      ProvisioningMessage request, Supervisor supervisor) throws IOException, InterruptedException {
    // A coordinator runs for as long as the cluster does, and its data is never deleted.
    if (request instanceof ProvisioningMessage.StartWorker(NodeId node) && !isCoordinator(node)) {
      supervisor.startNode(node);
    } else if (request instanceof ProvisioningMessage.ReleaseWorker(NodeId node)
        && !isCoordinator(node)) {
      supervisor.releaseNode(node);
    }
    return new ProvisioningMessage.Done();
  }

  private static boolean isCoordinator(NodeId node) {
    return node.value() <= ClusterDirectory.COORDINATOR_COUNT;
  }
}
