package dev.ebb.gateway.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.gateway.rpc.RpcException.Kind;
import dev.ebb.gateway.rpc.RpcMessage.Body;
import dev.ebb.worker.topic.FetchResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TopicReaderTest {
  private static final int PARTITION_COUNT = 32;
  private static final int UNAVAILABLE_PARTITION = 5;

  private final AtomicInteger remainingFailureCount = new AtomicInteger();
  private final AtomicInteger fetchCount = new AtomicInteger();

  /** The content of every partition. */
  private volatile List<Message> messages = createMessages(3, 10);

  private volatile boolean isRenumbered;
  private volatile boolean isOwnerReplaced;
  private FakeRpcCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new FakeRpcCluster(PARTITION_COUNT, this::answerRequest);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void readFromTheEndWaitsForAnUnavailablePartition() {
    remainingFailureCount.set(1);

    assertThat(readPage(TopicReader.LATEST_OFFSET).nextOffsets()).containsOnly(3L);
  }

  @Test
  void readFromTheEndFailsWhileAnEndIsUnknown() {
    remainingFailureCount.set(Integer.MAX_VALUE);

    assertThatThrownBy(() -> readPage(TopicReader.LATEST_OFFSET))
        .isInstanceOfSatisfying(
            RpcException.class, e -> assertThat(e.getKind()).isEqualTo(Kind.UNAVAILABLE));
  }

  @Test
  void readAtOffsetsLeavesAnUnavailablePartitionToTheNextPage() {
    remainingFailureCount.set(Integer.MAX_VALUE);

    TopicReader.Page page = readPage(1);

    assertThat(page.records()).isNotEmpty();
    assertThat(page.nextOffsets().get(UNAVAILABLE_PARTITION)).isEqualTo(1);
    assertThat(page.isAtEnd()).isFalse();
  }

  @Test
  void pageOfLargeRecordsFetchesAtMostOneMoreThanItReturns() {
    messages = createMessages(1, 4_000_000);

    assertThat(readPage(TopicReader.EARLIEST_OFFSET).records()).hasSize(1);
    assertThat(fetchCount.get()).isLessThanOrEqualTo(2);
  }

  @Test
  void boundedPagesReturnEachRecordOnce() {
    messages = createMessages(7, 300_000);
    var records = new ArrayList<String>();
    List<Long> offsets = Collections.nCopies(PARTITION_COUNT, TopicReader.EARLIEST_OFFSET);

    for (boolean isAtEnd = false; !isAtEnd; ) {
      TopicReader.Page page = createReader(offsets).readPage();
      assertThat(page.records().size()).isLessThanOrEqualTo(TopicReader.MAX_PAGE_BYTES / 300_000);
      page.records().forEach(each -> records.add(each.partition() + ":" + each.offset()));
      offsets = page.nextOffsets();
      isAtEnd = page.isAtEnd();
    }

    assertThat(records).hasSize(7 * PARTITION_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void refusesAnOffsetBeyondTheEnd() {
    assertThatThrownBy(() -> readPage(4)).hasMessageContaining("offset 4 is beyond the end 3");
  }

  @Test
  void refusesAnOffsetFromBeforeAChangeOfTheShardCount() {
    isRenumbered = true;

    assertThatThrownBy(() -> readPage(1))
        .isInstanceOfSatisfying(
            RpcException.class, e -> assertThat(e.getKind()).isEqualTo(Kind.CONFLICT));
  }

  @Test
  void waitsAtAnOffsetBeyondTheEndOfAReplacedOwner() {
    isOwnerReplaced = true;

    assertThat(readPage(4).nextOffsets()).containsOnly(4L);
  }

  @Test
  void firstReadNeedsNoCoordinator() {
    var tracking = cluster.getClient().trackWorkers();
    cluster.getFirstLayoutRequest().orTimeout(1, TimeUnit.MINUTES).join();
    tracking.cancel();
    cluster.stopCoordinator();

    assertThat(readPage(0).records()).isNotEmpty();
  }

  private TopicReader.Page readPage(long offset) {
    return createReader(Collections.nCopies(PARTITION_COUNT, offset)).readPage();
  }

  private TopicReader createReader(List<Long> offsets) {
    TopicClient client = cluster.getClient();
    return new TopicReader(client, client.getTopic(FakeRpcCluster.TOPIC), offsets);
  }

  private Body answerRequest(Body request) {
    if (request instanceof RpcMessage.Fetch fetch) {
      fetchCount.incrementAndGet();
      if (isRenumbered) {
        return new RpcMessage.ForeignOffset();
      }
      if (fetch.offset() > messages.size()) {
        return isOwnerReplaced ? new RpcMessage.Unavailable() : new RpcMessage.BeyondEnd();
      }
      return createAnswer(fetch.partition(), (int) fetch.offset());
    }
    return createAnswer(((RpcMessage.FindOffset) request).partition(), messages.size());
  }

  private Body createAnswer(int partition, int offset) {
    if (partition == UNAVAILABLE_PARTITION && remainingFailureCount.getAndDecrement() > 0) {
      return new RpcMessage.Unavailable();
    }
    return new RpcMessage.Fetched(
        new FetchResult.Records(
            offset, messages.subList(offset, messages.size()), 0, messages.size()));
  }

  private static List<Message> createMessages(int count, int sizeBytes) {
    return Collections.nCopies(count, new Message(null, Bytes.wrap(new byte[sizeBytes])));
  }
}
