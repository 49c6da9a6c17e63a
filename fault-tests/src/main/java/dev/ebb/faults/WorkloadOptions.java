package dev.ebb.faults;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of the commands that run clients. */
final class WorkloadOptions {
  @Option(names = "--rate", paramLabel = "N", description = "Events per second.")
  int eventsPerSecond = 1000;

  @Option(names = "--seed", paramLabel = "N", description = "Selects the keys and the faults.")
  long seed = 1;

  @Option(
      names = "--recovery-timeout",
      paramLabel = "SECONDS",
      description = "How long the cluster may take to catch up once the faults have ended.")
  private int recoveryTimeoutSeconds = 120;

  Duration getRecoveryTimeout() {
    return Duration.ofSeconds(recoveryTimeoutSeconds);
  }
}
