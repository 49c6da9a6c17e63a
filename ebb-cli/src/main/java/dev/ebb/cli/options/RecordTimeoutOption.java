package dev.ebb.cli.options;

import dev.ebb.cluster.system.ConfigurationException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The longest call of user code. */
public final class RecordTimeoutOption {
  @Option(
      names = "--record-timeout",
      paramLabel = "DURATION",
      description = "The time in one stage after which a record stops its task. Default: 30s.")
  private Duration timeout = Duration.ofSeconds(30);

  public Duration getTimeout() {
    if (timeout.toSeconds() < 1) {
      throw new ConfigurationException(
          "--record-timeout is " + timeout.toMillis() + "ms; the minimum is 1s");
    }
    return timeout;
  }
}
