package dev.ebb.state.objects;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.io.ReadableFile;
import dev.ebb.cluster.system.HttpRangeReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * An object store under a key prefix of an S3 bucket. An upload is one request, which S3 limits to
 * 5 GB, and has a Content-MD5 header, the only checksum that all S3-compatible servers verify. The
 * SDK retries failed requests with backoff.
 */
public final class S3ObjectStore implements ObjectStore, AutoCloseable {

  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final String OPEN_OPERATION = "open";
  private static final int MAX_DIRECT_PUT_BYTES = 1 << 20;
  static final String CONTENT_TYPE = "application/octet-stream";

  private final S3Client client;
  private final S3DirectClient directClient;
  private final SanitizedCredentials credentials;
  private final String bucket;
  private final String keyPrefix;

  private S3ObjectStore(
      S3Client client,
      S3DirectClient directClient,
      SanitizedCredentials credentials,
      String bucket,
      String keyPrefix) {
    this.credentials = credentials;
    this.directClient = directClient;
    this.client = client;
    this.bucket = bucket;
    this.keyPrefix = keyPrefix;
  }

  /**
   * Opens a store, and checks that its bucket exists and accepts the credentials of {@code
   * provider}.
   *
   * @param location has the form {@code s3://bucket/prefix}, where the prefix is optional
   * @param endpoint an S3-compatible server, addressed path-style, or null for AWS
   */
  public static S3ObjectStore open(
      URI location, @Nullable URI endpoint, String region, AwsCredentialsProvider provider)
      throws IOException {
    if (!"s3".equalsIgnoreCase(location.getScheme()) || location.getAuthority() == null) {
      throw new IllegalArgumentException(
          "location '" + location + "' is not of the form s3://bucket/prefix");
    }
    String path = location.getPath().replaceAll("^/+|/+$", "");
    var credentials = new SanitizedCredentials(provider);
    S3Client client = createClient(endpoint, region, credentials);
    var store =
        new S3ObjectStore(
            client,
            new S3DirectClient(
                resolveBucketUrl(client, location.getAuthority()), region, credentials),
            credentials,
            location.getAuthority(),
            path.isEmpty() ? "" : path + "/");
    try {
      store.checkAccess();
    } catch (IOException e) {
      store.close();
      throw e;
    }
    return store;
  }

  @Override
  public Optional<String> describeWait() {
    return credentials.hasPendingCall()
        ? Optional.of("--s3-credentials-command or --s3-pod-role has not returned the credentials")
        : Optional.empty();
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    putObject(
        name,
        ContentStreamProvider.fromByteArrayUnsafe(content),
        content.length,
        Md5Utils.md5AsBase64(content));
  }

  @Override
  public void upload(String name, ReadableFile file, IntConsumer pacer) throws IOException {
    long size = file.getSize();
    String contentMd5 = Md5Utils.md5AsBase64(new DiskFileInputStream(file, size, _ -> {}));
    // Each attempt gets a new stream, so that a retry starts at position 0.
    putObject(name, () -> new DiskFileInputStream(file, size, pacer), size, contentMd5);
  }

  @Override
  public Optional<String> putIfMatch(String name, byte[] content, @Nullable String expectedEtag)
      throws IOException {
    try {
      return Optional.ofNullable(
          client
              .putObject(
                  request ->
                      request
                          .bucket(bucket)
                          .key(keyPrefix + name)
                          .contentMD5(Md5Utils.md5AsBase64(content))
                          .ifMatch(expectedEtag)
                          .ifNoneMatch(expectedEtag == null ? "*" : null),
                  RequestBody.fromBytes(content))
              .eTag());
    } catch (SdkException e) {
      // If-Match on an absent object gives status 404.
      if (e instanceof NoSuchKeyException
          || (e instanceof S3Exception failure
              && failure.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED)) {
        return Optional.empty();
      }
      throw translateException("put", name, e);
    }
  }

  @Override
  public Optional<TaggedContent> findTagged(String name) throws IOException {
    try {
      ResponseBytes<GetObjectResponse> object =
          client.getObjectAsBytes(createGetRequest(name).build());
      return Optional.of(
          new TaggedContent(Bytes.wrap(object.asByteArrayUnsafe()), object.response().eTag()));
    } catch (NoSuchKeyException _) {
      return Optional.empty();
    } catch (SdkException e) {
      throw translateException("get", name, e);
    }
  }

  @Override
  public byte[] get(String name) throws IOException {
    try {
      return client.getObjectAsBytes(createGetRequest(name).build()).asByteArrayUnsafe();
    } catch (SdkException e) {
      throw translateException("get", name, e);
    }
  }

  @Override
  public void read(String name, ByteBuffer target, long position) throws IOException {
    int length = target.remaining();
    if (length == 0) {
      return;
    }
    String range = HttpRangeReader.formatRange(position, length);
    if (target.hasArray() && directClient.tryRead(keyPrefix + name, range, target)) {
      target.position(target.limit());
      return;
    }
    long availableLength;
    try {
      availableLength =
          client.getObject(
              createGetRequest(name).range(range).build(),
              (response, body) -> {
                // A chunked response has no Content-Length.
                boolean isRequestedRange =
                    String.valueOf(response.contentRange())
                        .startsWith(range.replace('=', ' ') + "/");
                long bodyLength =
                    Objects.requireNonNullElse(
                        response.contentLength(), isRequestedRange ? length : 0L);
                if (bodyLength == length) {
                  copyBody(body, target.slice());
                }
                return bodyLength;
              });
    } catch (SdkException e) {
      throw translateException("read " + range + " of", name, e);
    }
    if (availableLength != length) {
      throw new EOFException(
          formatLocation(name) + " returned " + availableLength + " bytes for " + range);
    }
    target.position(target.limit());
  }

  @Override
  public CompletableFuture<byte[]> startRead(EventLoop loop, ObjectRange range) {
    return directClient
        .tryReadOnLoop(loop, keyPrefix + range.name(), range)
        .thenCompose(
            content ->
                content
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> ObjectStore.super.startRead(loop, range)));
  }

  @Override
  public List<String> listObjects(String prefix) throws IOException {
    try {
      List<ListObjectsV2Response> pages =
          client
              .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(keyPrefix + prefix))
              .stream()
              .toList();
      // Status 200 may come with any body, and the SDK reads an unknown one as an empty listing.
      if (!Boolean.FALSE.equals(pages.getLast().isTruncated())) {
        throw new IOException("the listing of " + formatLocation(prefix) + " is incomplete");
      }
      return pages.stream()
          .flatMap(page -> page.contents().stream())
          .filter(object -> !object.key().endsWith("/")) // The console's directory markers.
          .map(object -> object.key().substring(keyPrefix.length()))
          .sorted()
          .toList();
    } catch (SdkException e) {
      throw translateException("list", prefix, e);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    if (directClient.tryDelete(keyPrefix + name)) {
      return;
    }
    try {
      client.deleteObject(request -> request.bucket(bucket).key(keyPrefix + name));
    } catch (SdkException e) {
      // S3 deletes an absent object with status 204, and some compatible servers with 404.
      boolean isAbsent =
          e instanceof S3Exception failure
              && failure.statusCode() == HttpURLConnection.HTTP_NOT_FOUND
              && !(e instanceof NoSuchBucketException);
      if (!isAbsent) {
        throw translateException("delete", name, e);
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private static S3Client createClient(
      @Nullable URI endpoint, String region, AwsCredentialsProvider credentials) {
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(region))
            .credentialsProvider(credentials)
            .defaultsMode(DefaultsMode.STANDARD)
            // Many S3-compatible servers reject the optional trailing checksums.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .httpClient(new S3HttpClient());
    if (endpoint != null) {
      builder.endpointOverride(endpoint).forcePathStyle(true);
    }
    return builder.build();
  }

  /** The SDK resolves only the URLs of objects, so this takes one and removes its key. */
  private static String resolveBucketUrl(S3Client client, String bucket) {
    String url = client.utilities().getUrl(request -> request.bucket(bucket).key("k")).toString();
    return url.substring(0, url.length() - 1);
  }

  /** Uses a listing, which needs no permission beyond those of the store's own operations. */
  private void checkAccess() throws IOException {
    try {
      client.listObjectsV2(request -> request.bucket(bucket).prefix(keyPrefix).maxKeys(1));
    } catch (SdkException e) {
      throw translateException(OPEN_OPERATION, "", e);
    }
  }

  private void putObject(String name, ContentStreamProvider content, long size, String contentMd5)
      throws IOException {
    if (size <= MAX_DIRECT_PUT_BYTES
        && directClient.tryPut(keyPrefix + name, content.newStream().readAllBytes(), contentMd5)) {
      return;
    }
    try {
      client.putObject(
          request -> request.bucket(bucket).key(keyPrefix + name).contentMD5(contentMd5),
          RequestBody.fromContentProvider(content, size, CONTENT_TYPE));
    } catch (SdkException | UncheckedIOException e) {
      throw translateException("put", name, e);
    }
  }

  private GetObjectRequest.Builder createGetRequest(String name) {
    return GetObjectRequest.builder().bucket(bucket).key(keyPrefix + name);
  }

  private static void copyBody(InputStream body, ByteBuffer target) {
    try (ReadableByteChannel channel = Channels.newChannel(body)) {
      while (target.hasRemaining()) {
        if (channel.read(target) < 0) {
          throw new EOFException("the response lacks its last " + target.remaining() + " bytes");
        }
      }
    } catch (IOException e) {
      throw RetryableException.create("cannot read the response: " + e.getMessage(), e);
    }
  }

  private IOException translateException(String operation, String name, RuntimeException cause) {
    String summary = "cannot " + operation + " " + formatLocation(name) + ": ";
    IOException exception =
        switch (cause) {
          case NoSuchKeyException _ -> new NoSuchFileException(formatLocation(name));
          case NoSuchBucketException _ ->
              new IOException(summary + "bucket '" + bucket + "' does not exist");
          case S3Exception e when e.statusCode() == RANGE_NOT_SATISFIABLE ->
              new EOFException(summary + "the range starts past the end of the object");
          case RuntimeException _ when isTransient(operation, cause) ->
              new TransientStoreException(summary + cause.getMessage());
          default -> new IOException(summary + cause.getMessage());
        };
    exception.initCause(cause);
    return exception;
  }

  /** A server that cannot be reached at the start is more likely misconfigured than down. */
  private static boolean isTransient(String operation, RuntimeException failure) {
    if (failure instanceof S3Exception response) {
      // Status 409 answers one of two concurrent conditional writes.
      return response.isThrottlingException()
          || response.statusCode() == HttpURLConnection.HTTP_CONFLICT
          || (response.statusCode() >= HttpURLConnection.HTTP_INTERNAL_ERROR
              && response.statusCode() != HttpURLConnection.HTTP_NOT_IMPLEMENTED);
    }
    return failure instanceof SdkException
        && failure.getCause() instanceof IOException
        && !operation.equals(OPEN_OPERATION);
  }

  private String formatLocation(String name) {
    return "s3://" + bucket + "/" + keyPrefix + name;
  }
}
