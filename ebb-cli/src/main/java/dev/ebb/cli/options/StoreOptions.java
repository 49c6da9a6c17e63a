package dev.ebb.cli.options;

import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.objects.DirectoryObjectStore;
import dev.ebb.state.objects.S3ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;

/** The location of the object store. */
public final class StoreOptions {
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

  @Option(names = "--s3-region", paramLabel = "REGION", description = "Default: ${DEFAULT-VALUE}.")
  private String region = "us-east-1";

  public boolean hasLocation() {
    return location != null;
  }

  public ObjectStore openStore() throws IOException {
    if (location == null) {
      throw new ConfigurationException("--store is required");
    }
    if (location.contains("://")) {
      if (System.getenv("AWS_ACCESS_KEY_ID") == null
          || System.getenv("AWS_SECRET_ACCESS_KEY") == null) {
        throw new ConfigurationException(
            "--store " + location + " needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
      }
      return S3ObjectStore.open(
          URI.create(location), endpoint, region, EnvironmentVariableCredentialsProvider.create());
    }
    if (endpoint != null) {
      throw new ConfigurationException(
          "--s3-endpoint needs --store s3://bucket/prefix, but --store is " + location);
    }
    return new DirectoryObjectStore(Files.createDirectories(Path.of(location)));
  }
}
