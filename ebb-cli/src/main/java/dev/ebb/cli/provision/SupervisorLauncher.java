package dev.ebb.cli.provision;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Starts and releases workers as processes, through the supervisor of {@code ebb local}. */
record SupervisorLauncher(EventLoop loop, Network network, Address supervisor)
    implements WorkerLauncher {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  @Override
  public void startWorker(NodeId node) throws IOException {
    sendRequest(new ProvisioningMessage.StartWorker(node));
  }

  @Override
  public Call prepareStop(NodeId node) {
    return () -> sendRequest(new ProvisioningMessage.ReleaseWorker(node));
  }

  private void sendRequest(ProvisioningMessage request) throws IOException {
    var isDone = new CompletableFuture<Boolean>();
    var receiver =
        new Receiver<ProvisioningMessage>() {
          @Override
          public void onMessage(
              Connection<ProvisioningMessage> connection, ProvisioningMessage answer) {
            connection.close();
            isDone.complete(true);
          }

          @Override
          public void onClose(Connection<ProvisioningMessage> connection) {
            isDone.complete(false);
          }
        };
    loop.execute(
        () -> {
          var connection =
              network.connect(supervisor, ProvisioningMessage.PROTOCOL, loop, receiver);
          connection.send(request);
          loop.schedule(
              REQUEST_TIMEOUT,
              () -> {
                connection.close();
                isDone.complete(false);
              });
        });
    if (!isDone.join()) {
      throw new IOException("the supervisor did not carry out " + request);
    }
  }
}
