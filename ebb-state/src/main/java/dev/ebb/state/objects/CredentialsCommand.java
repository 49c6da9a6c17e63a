package dev.ebb.state.objects;

import java.time.Duration;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProcessCredentialsProvider;

/** Credentials that a shell command prints, in the format of AWS's {@code credential_process}. */
public final class CredentialsCommand {
  private CredentialsCommand() {}

  /**
   * A run that exceeds {@code timeout} is killed with its children, and the next request retries.
   */
  public static AwsCredentialsProvider createCredentials(String command, Duration timeout) {
    return ProcessCredentialsProvider.builder()
        .command(
            List.of(
                "timeout", "-s", "KILL", Long.toString(timeout.toSeconds()), "sh", "-c", command))
        .build();
  }
}
