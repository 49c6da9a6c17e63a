package dev.ebb.cli.options;

import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.cluster.system.FileOperations;
import dev.ebb.state.objects.CredentialsCommand;
import dev.ebb.state.objects.DirectoryObjectStore;
import dev.ebb.state.objects.PodRole;
import dev.ebb.state.objects.RetryingObjectStore;
import dev.ebb.state.objects.S3ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;

/** The location of the object store. */
public final class StoreOptions {
  private static final Duration CREDENTIALS_COMMAND_TIMEOUT = Duration.ofSeconds(30);

  @Option(
      names = "--store",
      paramLabel = "LOCATION",
      description =
          "The object store that all nodes share: a directory, or s3://bucket/prefix with"
              + " credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.")
  private @Nullable String location;

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description = "An S3-compatible server. Default: AWS.")
  private @Nullable URI endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "REGION",
      description = "Default: AWS_REGION, or else AWS_DEFAULT_REGION, or else us-east-1.")
  private String region =
      Stream.of("AWS_REGION", "AWS_DEFAULT_REGION")
          .map(System::getenv)
          .filter(value -> value != null && !value.isBlank())
          .findFirst()
          .orElse("us-east-1");

  @Option(
      names = "--s3-pod-role",
      description = "Use the IAM role of the pod's service account. Replaces the variables.")
  private boolean usesPodRole;

  @Option(
      names = "--sts-endpoint",
      paramLabel = "URL",
      description = "The token service for --s3-pod-role. Default: AWS.")
  private @Nullable URI stsEndpoint;

  @Option(
      names = "--s3-credentials-command",
      paramLabel = "COMMAND",
      description =
          "Prints credentials that expire, like AWS's credential_process. Replaces the variables.")
  private @Nullable String credentialsCommand;

  public boolean hasLocation() {
    return location != null;
  }

  /** Opens the store for a node, and creates its directory if it is absent. */
  public ObjectStore openStore() throws IOException {
    if (!isS3(getLocation())) {
      if (endpoint != null) {
        throw new ConfigurationException(
            "--s3-endpoint needs --store s3://bucket/prefix, but --store is " + location);
      }
      FileOperations.createPrivateDirectory(Path.of(getLocation()));
    }
    return openLocation(getLocation());
  }

  public String getLocation() {
    if (location == null) {
      throw new ConfigurationException("--store is required");
    }
    return location;
  }

  /** Opens any directory or S3 prefix, with the S3 settings of these options. */
  public ObjectStore openLocation(String target) throws IOException {
    if (!isS3(target)) {
      return new DirectoryObjectStore(Path.of(target));
    }

    try {
      return S3ObjectStore.open(URI.create(target), endpoint, region, createCredentials(target));
    } catch (IllegalArgumentException failure) {
      throw new ConfigurationException(String.valueOf(failure.getMessage()), failure);
    }
  }

  /** Like {@link #openLocation}, for a command. Nodes repeat their failed calls themselves. */
  public ObjectStore openWithRetries(String target) throws IOException {
    return isS3(target)
        ? new RetryingObjectStore(() -> openLocation(target), Thread::sleep)
        : openLocation(target);
  }

  private AwsCredentialsProvider createCredentials(String target) {
    if (usesPodRole) {
      if (credentialsCommand != null) {
        throw new ConfigurationException(
            "--s3-pod-role and --s3-credentials-command exclude each other");
      }
      return PodRole.createCredentials(region, stsEndpoint);
    }
    if (credentialsCommand != null) {
      return CredentialsCommand.createCredentials(credentialsCommand, CREDENTIALS_COMMAND_TIMEOUT);
    }
    if (System.getenv("AWS_ACCESS_KEY_ID") == null
        || System.getenv("AWS_SECRET_ACCESS_KEY") == null) {
      throw new ConfigurationException(
          target
              + " needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, --s3-pod-role, or"
              + " --s3-credentials-command");
    }
    return EnvironmentVariableCredentialsProvider.create();
  }

  private static boolean isS3(String target) {
    return target.contains("://");
  }
}
