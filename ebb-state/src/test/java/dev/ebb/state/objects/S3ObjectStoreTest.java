package dev.ebb.state.objects;

import static dev.ebb.state.objects.SeaweedServer.BUCKET;
import static dev.ebb.state.objects.SeaweedServer.CREDENTIALS;
import static dev.ebb.state.objects.SeaweedServer.REGION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.system.NettyEventLoop;
import java.io.EOFException;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.utils.Md5Utils;

class S3ObjectStoreTest implements ConditionalWriteContract {
  private static SeaweedServer server;
  private static S3ObjectStore store;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException {
    server = SeaweedServer.start(directory);
    store = openStore("s3://" + BUCKET + "/cluster/");
  }

  @AfterAll
  static void stopServer() {
    if (store != null) {
      store.close();
    }
    if (server != null) {
      server.close();
    }
  }

  @Override
  public ObjectStore getStore() {
    return store;
  }

  @Test
  void directRequestsSucceedWithoutTheSdk() {
    var client = new S3DirectClient(server.endpoint() + "/" + BUCKET + "/", REGION, CREDENTIALS);
    var range = ByteBuffer.allocate(2);
    byte[] content = {1, 2, 3};

    assertThat(client.tryPut("direct/a b", content, Md5Utils.md5AsBase64(new byte[3]))).isFalse();
    assertThat(client.tryPut("direct/a b", content, Md5Utils.md5AsBase64(content))).isTrue();
    assertThat(client.tryRead("direct/a b", "bytes=1-2", range)).isTrue();
    assertThat(range.array()).containsExactly(2, 3);
    assertThat(client.tryDelete("direct/a b")).isTrue();
    assertThat(client.tryRead("direct/a b", "bytes=1-2", range)).isFalse();
  }

  @Test
  void readsOnAnEventLoopWithTheSignatureOfAnEarlierRead() throws IOException {
    var client = new S3DirectClient(server.endpoint() + "/" + BUCKET + "/", REGION, CREDENTIALS);
    String key = "cluster/loop/a b";
    var range = new ObjectRange("loop/a b", 1, 2);
    store.put(range.name(), new byte[] {1, 2, 3});
    assertThat(client.tryRead(key, "bytes=0-0", ByteBuffer.allocate(1))).isTrue();

    try (var loop = new NettyEventLoop("test", Throwable::printStackTrace)) {
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThat(joinOnLoop(loop, () -> client.tryReadOnLoop(loop, key, range)).orElseThrow())
            .containsExactly(2, 3);
        assertThat(joinOnLoop(loop, () -> store.startRead(loop, range))).containsExactly(2, 3);
      }
      store.delete(range.name());
      assertThatThrownBy(() -> joinOnLoop(loop, () -> store.startRead(loop, range)))
          .hasCauseInstanceOf(NoSuchFileException.class);
    }
  }

  @Test
  void putsGetsAndDeletes() throws IOException {
    store.put("basic/a b+c", new byte[] {1, 2, 3});
    store.put("basic/empty", new byte[0]);

    assertThat(store.get("basic/a b+c")).containsExactly(1, 2, 3);
    assertThat(store.get("basic/empty")).isEmpty();
    assertThat(store.listObjects("basic/")).containsExactly("basic/a b+c", "basic/empty");

    store.delete("basic/a b+c");
    store.delete("basic/a b+c");

    assertThatThrownBy(() -> store.get("basic/a b+c")).isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> store.read("basic/a b+c", ByteBuffer.allocate(1), 0))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void readsRangeIntoRemainderOfBuffer() throws IOException {
    store.put("range", new byte[] {0, 1, 2, 3, 4});
    ByteBuffer target = ByteBuffer.allocateDirect(4).put((byte) 9);

    store.read("range", target, 2);

    assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(new byte[] {9, 2, 3, 4}));
    assertThatThrownBy(() -> store.read("range", target.clear(), 2))
        .isInstanceOf(EOFException.class);
    assertThatThrownBy(() -> store.read("range", target.clear(), 5))
        .isInstanceOf(EOFException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void uploadsWholeFileDespiteInterruptedAttempt(int failureCount) throws IOException {
    var content = new byte[3_000_001];
    new Random(failureCount).nextBytes(content);

    store.upload("upload-" + failureCount, new FailingFile(content, failureCount));

    assertThat(store.get("upload-" + failureCount)).isEqualTo(content);
  }

  @Test
  void failedUploadLeavesNoObject() {
    var file = new FailingFile(new byte[1_000_000], Integer.MAX_VALUE);

    assertThatThrownBy(() -> store.upload("failed", file)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.get("failed")).isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void listsMoreThanOnePage() throws IOException {
    List<String> names =
        IntStream.range(0, 1050)
            .mapToObj(index -> "pages/" + index % 3 + "/" + index)
            .sorted()
            .toList();
    names.parallelStream().forEach(name -> assertDoesNotThrow(() -> store.put(name, new byte[0])));
    store.put("pages-other/object", new byte[0]);

    assertThat(store.listObjects("pages/")).isEqualTo(names);
    assertThat(store.listObjects("absent/")).isEmpty();
  }

  @Test
  void storesObjectsUnderPrefix() throws IOException {
    store.put("prefixed/object", new byte[] {7});

    try (S3ObjectStore root = openStore("s3://" + BUCKET)) {
      assertThat(root.get("cluster/prefixed/object")).containsExactly(7);
    }
  }

  @Test
  void reportsInvalidConfigurationOnOpen() {
    var wrongCredentials =
        StaticCredentialsProvider.create(AwsBasicCredentials.create("access", "wrong"));

    assertThatThrownBy(() -> openStore("s3://absent-bucket/cluster"))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("bucket 'absent-bucket' does not exist");
    assertThatThrownBy(
            () ->
                S3ObjectStore.open(
                    URI.create("s3://" + BUCKET), server.endpoint(), REGION, wrongCredentials))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("403");
    assertThatThrownBy(() -> openStore("bucket/cluster"))
        .hasMessageContaining("s3://bucket/prefix");
  }

  private static <T> T joinOnLoop(EventLoop loop, Supplier<CompletableFuture<T>> start) {
    return CompletableFuture.supplyAsync(start, loop).join().join();
  }

  private static S3ObjectStore openStore(String location) throws IOException {
    return S3ObjectStore.open(URI.create(location), server.endpoint(), REGION, CREDENTIALS);
  }

  /**
   * A read-only file whose first reads in its second half fail, after the pass for its checksum.
   */
  private static final class FailingFile implements DiskFile {
    private final byte[] content;
    private boolean isChecksumComputed;
    private int remainingFailureCount;

    FailingFile(byte[] content, int failureCount) {
      this.content = content;
      remainingFailureCount = failureCount;
    }

    @Override
    public void read(ByteBuffer target, long position) throws IOException {
      if (isChecksumComputed && position > content.length / 2 && remainingFailureCount-- > 0) {
        throw new IOException("injected read failure");
      }
      isChecksumComputed |= position + target.remaining() == content.length;
      target.put(content, (int) position, target.remaining());
    }

    @Override
    public long getSize() {
      return content.length;
    }

    @Override
    public void write(ByteBuffer source, long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
