package dev.ebb.state.objects;

import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.file.FileSystemException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;

/**
 * Reports every failure of {@code provider} as an {@link SdkClientException} that holds no secret.
 * Parsers and HTTP clients quote the text that they reject, so their exceptions must not escape.
 */
final class SanitizedCredentials implements AwsCredentialsProvider {
  private static final Pattern HEADER_VALUE = Pattern.compile("[ -~]*");

  private final AwsCredentialsProvider provider;
  private final AtomicInteger pendingCallCount = new AtomicInteger();

  SanitizedCredentials(AwsCredentialsProvider provider) {
    this.provider = provider;
  }

  boolean hasPendingCall() {
    return pendingCallCount.get() > 0;
  }

  @Override
  public AwsCredentials resolveCredentials() {
    AwsCredentials credentials;
    pendingCallCount.incrementAndGet();
    try {
      credentials = provider.resolveCredentials();
    } catch (RuntimeException failure) {
      throw SdkClientException.create("no credentials: " + describeFailure(failure));
    } finally {
      pendingCallCount.decrementAndGet();
    }
    checkHeaderValue("access key id", credentials.accessKeyId());
    if (credentials instanceof AwsSessionCredentials session) {
      checkHeaderValue("session token", session.sessionToken());
    }
    return credentials;
  }

  private static void checkHeaderValue(String name, String value) {
    if (!HEADER_VALUE.matcher(value).matches()) {
      throw SdkClientException.create(
          "no credentials: the " + name + " has a character that is not printable ASCII");
    }
  }

  private static String describeFailure(Throwable failure) {
    return switch (failure) {
      case SocketException _,
          SocketTimeoutException _,
          UnknownHostException _,
          SSLException _,
          FileSystemException _ ->
          failure.toString();
      case Throwable _ when failure.getCause() != null -> describeFailure(failure.getCause());
      case SdkException _ -> String.valueOf(failure.getMessage());
      // After a colon, the SDK quotes a command's output or its standard error.
      case IllegalStateException _ ->
          String.valueOf(failure.getMessage()).replaceFirst("(?s)( with error message)?:.*", "");
      default -> "they are malformed (" + failure.getClass().getSimpleName() + ")";
    };
  }
}
