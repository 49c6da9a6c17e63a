package dev.ebb.cli.provision;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.coordinator.provision.Provisioner;
import dev.ebb.coordinator.provision.StandbyPoolProvisioner;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a coordinator gets workers. Without any of these options, it activates standbys. */
public final class ProvisionerOptions {
  private static final Duration PROCESS_START_TIME = Duration.ofSeconds(3);
  private static final Duration COMMAND_TIMEOUT_MARGIN = Duration.ofSeconds(45);

  /** Set by {@code ebb local}, which starts and releases the workers at this address. */
  @Option(names = "--supervisor", hidden = true)
  private @Nullable Address supervisorAddress;

  @Option(
      names = "--start-command",
      paramLabel = "COMMAND",
      description = "A shell command that starts the worker whose id is in EBB_NODE_ID.")
  private @Nullable String startCommand;

  @Option(
      names = "--stop-command",
      paramLabel = "COMMAND",
      description = "A shell command that stops that worker, and discards its files.")
  private @Nullable String stopCommand;

  @Option(
      names = "--kubernetes-template",
      paramLabel = "NAME",
      description = "Run workers as pods made from this PodTemplate.")
  private @Nullable String templateName;

  @Mixin public final KubernetesOptions kubernetes = new KubernetesOptions();

  @Option(
      names = "--worker-start-time",
      paramLabel = "DURATION",
      description = "The usual time until a command's or a pod's worker joins. Default: 20s.")
  private Duration workerStartTime = Duration.ofSeconds(20);

  /** Returns whether this node is a process of {@code ebb local}. */
  public boolean isSupervised() {
    return supervisorAddress != null;
  }

  /** {@code coordinators} returns the present members of Raft, and is called on {@code loop}. */
  public Provisioner createProvisioner(
      EventLoop loop,
      Network network,
      Supplier<Set<NodeId>> coordinators,
      Duration provisionDelay) {
    WorkerLauncher launcher = createLauncher(loop, network);
    Duration startTime = isSupervised() ? PROCESS_START_TIME : workerStartTime;
    return launcher == null
        ? new StandbyPoolProvisioner(loop, provisionDelay, coordinators)
        : new LaunchingProvisioner(loop, launcher, coordinators, provisionDelay, startTime);
  }

  private @Nullable WorkerLauncher createLauncher(EventLoop loop, Network network) {
    if (supervisorAddress != null) {
      return new SupervisorLauncher(loop, network, supervisorAddress);
    }
    if (startCommand == null && stopCommand == null) {
      return templateName == null ? null : createKubernetesLauncher(templateName);
    }
    if (startCommand == null || stopCommand == null) {
      throw new ConfigurationException("--start-command and --stop-command need each other");
    }
    if (templateName != null) {
      throw new ConfigurationException("--start-command excludes --kubernetes-template");
    }
    return new CommandLauncher(
        startCommand, stopCommand, workerStartTime.plus(COMMAND_TIMEOUT_MARGIN));
  }

  private WorkerLauncher createKubernetesLauncher(String name) {
    // With a node's id it becomes a pod's host name, which must be one DNS label.
    if (!name.matches("[a-z0-9][-a-z0-9]{0,51}")) {
      throw new ConfigurationException(
          "--kubernetes-template '"
              + name
              + "' must have up to 52 lower-case letters, digits and hyphens");
    }
    return new KubernetesLauncher(kubernetes.createClient(), name);
  }
}
