package dev.ebb.state.objects;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.system.HttpRangeReader;
import dev.ebb.cluster.system.NettyEventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.URL;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Sends the frequent requests without the SDK's request pipeline, which takes about 5 ms of CPU per
 * request until it is compiled. Each method returns false after any failure, which a request
 * through the SDK then retries or explains. See journal/decisions/cold-files-after-migration.md.
 */
final class S3DirectClient {
  /** S3 accepts a signature for 15 minutes. One that fails earlier is replaced at once. */
  private static final long SIGNATURE_LIFETIME_NANOS = Duration.ofMinutes(10).toNanos();

  private static final byte[] NO_CONTENT = {};

  record SignedRequest(URL url, Map<String, List<String>> headers, long signingNanos) {
    boolean isExpired() {
      return System.nanoTime() - signingNanos > SIGNATURE_LIFETIME_NANOS;
    }
  }

  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final String bucketUrl;
  private final String region;
  private final AwsCredentialsProvider credentials;
  private final Map<String, SignedRequest> requestsByKey = new ConcurrentHashMap<>();
  private final Map<NettyEventLoop, HttpRangeReader> readersByLoop = new ConcurrentHashMap<>();

  /**
   * Resolved with each signature. It stays null behind a proxy, which only the JDK's client uses.
   */
  private volatile @Nullable InetSocketAddress serverAddress;

  /** Creates a client for the objects whose URLs start with {@code bucketUrl}. */
  S3DirectClient(String bucketUrl, String region, AwsCredentialsProvider credentials) {
    this.bucketUrl = bucketUrl;
    this.region = region;
    this.credentials = credentials;
  }

  /**
   * Fills {@code target}, which has an array. The range is not signed, so one signature serves an
   * object's reads for minutes.
   */
  boolean tryRead(String key, String range, ByteBuffer target) {
    boolean isRead = requestRange(key, range, target);
    if (!isRead) {
      requestsByKey.remove(key);
    }
    return isRead;
  }

  private boolean requestRange(String key, String range, ByteBuffer target) {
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
    } catch (IOException | SdkException _) {
      return false;
    }
  }

  /** Signing and name resolution may block, so it succeeds only after a recent {@link #tryRead}. */
  CompletableFuture<Optional<byte[]>> tryReadOnLoop(EventLoop loop, String key, ObjectRange range) {
    SignedRequest request = requestsByKey.get(key);
    InetSocketAddress address = serverAddress;
    return loop instanceof NettyEventLoop nettyLoop
            && request != null
            && !request.isExpired()
            && address != null
            && range.length() <= HttpRangeReader.MAX_RANGE_BYTES
        ? readersByLoop
            .computeIfAbsent(
                nettyLoop, _ -> new HttpRangeReader(nettyLoop, S3HttpClient.SOCKET_TIMEOUT))
            .tryRead(address, request.url, request.headers, range.position(), range.length())
        : CompletableFuture.completedFuture(Optional.empty());
  }

  boolean tryPut(String key, byte[] content, String contentMd5) {
    try {
      HttpURLConnection connection = openConnection(SdkHttpMethod.PUT, key, content);
      connection.setRequestProperty("Content-Type", S3ObjectStore.CONTENT_TYPE);
      connection.setRequestProperty("Content-MD5", contentMd5);
      connection.setDoOutput(true);
      connection.setFixedLengthStreamingMode(content.length);
      S3HttpClient.runWithTimeout(
          connection,
          S3HttpClient.SOCKET_TIMEOUT,
          () -> {
            try (OutputStream body = connection.getOutputStream()) {
              body.write(content);
            }
          });
      return readSuccess(connection);
    } catch (IOException | SdkException _) {
      return false;
    }
  }

  boolean tryDelete(String key) {
    try {
      return readSuccess(openConnection(SdkHttpMethod.DELETE, key, NO_CONTENT));
    } catch (IOException | SdkException _) {
      return false;
    }
  }

  private HttpURLConnection openConnection(SdkHttpMethod method, String key, byte[] content)
      throws IOException {
    SignedRequest request = signRequest(method, key, content);
    HttpURLConnection connection = S3HttpClient.openConnection(request.url, request.headers);
    connection.setRequestMethod(method.name());
    return connection;
  }

  private static boolean readSuccess(HttpURLConnection connection) throws IOException {
    int status = connection.getResponseCode();
    if (status != HttpURLConnection.HTTP_OK && status != HttpURLConnection.HTTP_NO_CONTENT) {
      connection.disconnect();
      return false;
    }
    try (InputStream body = connection.getInputStream()) {
      return !S3HttpClient.isErrorBody(body.readAllBytes());
    }
  }

  private synchronized SignedRequest getSignedRequest(String key) throws IOException {
    SignedRequest request = requestsByKey.get(key);
    if (request == null || request.isExpired()) {
      requestsByKey.values().removeIf(SignedRequest::isExpired);
      request = signRequest(SdkHttpMethod.GET, key, NO_CONTENT);
      requestsByKey.put(key, request);
      serverAddress = resolveServer(request.url);
    }
    return request;
  }

  private @Nullable InetSocketAddress resolveServer(URL url) throws IOException {
    return ProxySelector.getDefault().select(URI.create(bucketUrl)).contains(Proxy.NO_PROXY)
        ? new InetSocketAddress(
            InetAddress.getAllByName(url.getHost())[0],
            url.getPort() < 0 ? url.getDefaultPort() : url.getPort())
        : null;
  }

  private SignedRequest signRequest(SdkHttpMethod method, String key, byte[] content)
      throws IOException {
    URI uri = URI.create(bucketUrl + SdkHttpUtils.urlEncodeIgnoreSlashes(key));
    SdkHttpRequest unsigned = SdkHttpRequest.builder().method(method).uri(uri).build();
    SdkHttpRequest signed =
        signer
            .sign(
                request ->
                    request
                        .request(unsigned)
                        .payload(ContentStreamProvider.fromByteArrayUnsafe(content))
                        .identity(credentials.resolveCredentials())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
            .request();
    return new SignedRequest(uri.toURL(), signed.headers(), System.nanoTime());
  }
}
