package dev.ebb.cli.provision;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Protocol;

/** What the leader and the supervisor of {@code ebb local} say: one request per connection. */
public sealed interface ProvisioningMessage {
  Protocol<ProvisioningMessage> PROTOCOL =
      new Protocol<>("provisioning", 2, ProvisioningMessage.class);

  record StartWorker(NodeId node) implements ProvisioningMessage {}

  record ReleaseWorker(NodeId node) implements ProvisioningMessage {}

  /** The answer to a request that succeeded. After a failure, the connection closes instead. */
  record Done() implements ProvisioningMessage {}
}
