package dev.ebb.state.objects;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Reads ranges without the SDK's request pipeline, which takes about 5 ms of CPU per request until
 * it is compiled. The range is not signed, so one signature serves an object's reads for a minute.
 * See journal/cold-files-after-migration.md.
 */
final class S3RangeReader {
  private static final long SIGNATURE_LIFETIME_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int MAX_REQUEST_COUNT = 1024;

  private record SignedRequest(URL url, Map<String, List<String>> headers, long signingNanos) {}

  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final String bucketUrl;
  private final String region;
  private final AwsCredentialsProvider credentials;
  private final LinkedHashMap<String, SignedRequest> requestsByKey = new LinkedHashMap<>();

  /** Creates a reader of the objects whose URLs start with {@code bucketUrl}. */
  S3RangeReader(String bucketUrl, String region, AwsCredentialsProvider credentials) {
    this.bucketUrl = bucketUrl;
    this.region = region;
    this.credentials = credentials;
  }

  /**
   * Fills {@code target}, which has an array. Returns false after any failure, which a request
   * through the SDK then retries or explains.
   */
  boolean tryRead(String key, String range, ByteBuffer target) {
    try {
      SignedRequest request = getSignedRequest(key);
      HttpURLConnection connection = S3HttpClient.openConnection(request.url, request.headers);
      connection.setRequestProperty("Range", range);
      int length = target.remaining();
      if (connection.getResponseCode() != HttpURLConnection.HTTP_PARTIAL
          || connection.getContentLengthLong() != length) {
        connection.disconnect();
        return false;
      }
      try (InputStream body = connection.getInputStream()) {
        return body.readNBytes(target.array(), target.arrayOffset() + target.position(), length)
            == length;
      }
    } catch (IOException _) {
      return false;
    }
  }

  private synchronized SignedRequest getSignedRequest(String key) throws IOException {
    SignedRequest request = requestsByKey.get(key);
    if (request == null || System.nanoTime() - request.signingNanos > SIGNATURE_LIFETIME_NANOS) {
      request = signRequest(URI.create(bucketUrl + SdkHttpUtils.urlEncodeIgnoreSlashes(key)));
      requestsByKey.putLast(key, request);
      if (requestsByKey.size() > MAX_REQUEST_COUNT) {
        requestsByKey.pollFirstEntry();
      }
    }
    return request;
  }

  private SignedRequest signRequest(URI uri) throws IOException {
    SdkHttpRequest unsigned = SdkHttpRequest.builder().method(SdkHttpMethod.GET).uri(uri).build();
    SdkHttpRequest signed =
        signer
            .sign(
                request ->
                    request
                        .request(unsigned)
                        .identity(credentials.resolveCredentials())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
            .request();
    return new SignedRequest(uri.toURL(), signed.headers(), System.nanoTime());
  }
}
