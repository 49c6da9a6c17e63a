package dev.ebb.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.admin.http.Json;
import dev.ebb.admin.http.QueryParameters;
import dev.ebb.admin.http.Request;
import dev.ebb.admin.topics.SourceRoute;
import dev.ebb.cli.MockHttpServers;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.gateway.rpc.SourceWriter;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each record's timestamp is its offset, unless a test gives another. */
class PartitionCopierTest {
  private static final int LEADER_EPOCH = 3;
  private static final long MARKER_OFFSET = 1;

  private final AtomicLong storedOffset = new AtomicLong();
  private final List<Long> storedTimestamps = new CopyOnWriteArrayList<>();
  private final HttpServer server = MockHttpServers.startServer(this::appendBatch);
  private final RetryingClient client =
      new RetryingClient(
          new AdminClient(URI.create("http://127.0.0.1:" + server.getAddress().getPort()), null));
  private final PartitionCopier copier =
      new PartitionCopier(client, "input", Uuid.ONE_UUID, new TopicPartition("events", 0), false);

  private volatile SourceWriter.RecordTag storedTag;

  @AfterEach
  void stopServer() {
    client.close();
    server.stop(0);
  }

  @Test
  void storesNoPositionOfTheConsumerAfterARefusedBatch() throws Exception {
    seekToStoredOffset(OptionalLong.empty());
    copyRecords(0, 4);
    storedOffset.set(2); // A restore.

    copyRecords(4, 6);
    sendHeartbeat();
    sendHeartbeat();
    copyRecords(6, 8);

    assertThat(storedOffset).hasValue(2);
    seekToStoredOffset(OptionalLong.empty());
    copyRecords(2, 8);
    assertThat(storedTimestamps).containsExactly(0L, 1L, 2L, 3L, 2L, 3L, 4L, 5L, 6L, 7L);
  }

  @Test
  void seeksAfterARefusedHeartbeatAndNoLongerClaimsToBeCaughtUp() throws Exception {
    seekToStoredOffset(OptionalLong.empty());
    copier.setLatestEnd(new PartitionCopier.EndOffset(4, 1000));
    copyRecords(0, 4);
    sendHeartbeat();
    assertThat(sendHeartbeat().orElseThrow().caughtUp()).isEqualTo(1000);
    storedOffset.set(2); // A restore.

    sendHeartbeat();

    assertThat(copier.needsSeek()).isTrue();
    seekToStoredOffset(OptionalLong.empty());
    assertThat(sendHeartbeat().orElseThrow().caughtUp()).isZero();
  }

  @Test
  void startsAtTheFirstRecordOfAFutureStartTime() throws Exception {
    long startTimeMs = Long.MAX_VALUE / 2;
    seekToStoredOffset(OptionalLong.of(startTimeMs));

    copyRecords(0, 4);
    assertThat(sendHeartbeat()).isPresent();
    assertThat(storedOffset).hasValue(0);
    copier.appendRecords(
        List.of(createRecord(4, 4), createRecord(5, startTimeMs), createRecord(6, 6)));

    assertThat(storedTimestamps).containsExactly(startTimeMs, 6L);
    assertThat(storedOffset).hasValue(7);
  }

  @Test
  void appliesAPastStartTimeAcrossSeeksUntilARecordHasReachedIt() throws Exception {
    long startTimeMs = 1000;
    seekToStoredOffset(OptionalLong.of(startTimeMs));
    copyRecords(0, 2);
    sendHeartbeat();
    assertThat(storedOffset).hasValue(2);

    resumeWithStartTime(startTimeMs);
    copier.appendRecords(
        List.of(
            createRecord(1, 1),
            createRecord(2, 2),
            createRecord(3, startTimeMs),
            createRecord(4, 4)));
    resumeWithStartTime(startTimeMs);
    copyRecords(4, 6);

    assertThat(storedTimestamps).containsExactly(startTimeMs, 4L, 5L);
  }

  @Test
  void skipsEarlierRecordsAfterATransactionMarkerOfTheStartTime() throws Exception {
    long startTimeMs = 1000;
    resumeWithStartTime(startTimeMs);

    copyRecords(MARKER_OFFSET + 1, 4);
    copier.appendRecords(List.of(createRecord(4, startTimeMs), createRecord(5, 5)));

    assertThat(storedTimestamps).containsExactly(startTimeMs, 5L);
  }

  @Test
  void resumesWithTheLeaderEpochThatLetsKafkaDetectATruncation() throws Exception {
    var partition = new TopicPartition("events", 0);
    seekToStoredOffset(OptionalLong.empty());
    copyRecords(0, 4);
    var restarted = new PartitionCopier(client, "input", Uuid.ONE_UUID, partition, false);
    restarted.loadOffset();
    var positions = new ArrayList<OffsetAndMetadata>();
    try (var consumer =
        new MockConsumer<byte[], byte[]>("none") {
          @Override
          public void seek(TopicPartition target, long offset) {
            positions.add(new OffsetAndMetadata(offset));
          }

          @Override
          public void seek(TopicPartition target, OffsetAndMetadata position) {
            positions.add(position);
          }
        }) {
      new SourceStart(consumer, new KafkaOptions(), null)
          .seekToStart(
              partition,
              restarted.getPosition(),
              new SourceStart.LogState(4, LEADER_EPOCH + 1),
              false);
    }
    assertThat(positions).containsExactly(new OffsetAndMetadata(4, Optional.of(LEADER_EPOCH), ""));
  }

  @Test
  void continuesOnlyIfKafkaStillHasTheLastCopiedRecord() throws Exception {
    seekToStoredOffset(OptionalLong.empty());
    copyRecords(0, 2);
    seekToStoredOffset(OptionalLong.empty());
    copyRecords(1, 4);
    seekToStoredOffset(OptionalLong.empty());

    assertThatThrownBy(
            () -> copier.appendRecords(List.of(createRecord(3, 30), createRecord(4, 40))))
        .hasMessageContaining("Kafka has truncated events-0 below offset 4");

    assertThat(storedTimestamps).containsExactly(0L, 1L, 2L, 3L);
    assertThat(sendHeartbeat()).isEmpty();
  }

  private void seekToStoredOffset(OptionalLong awaitedTimeMs) throws Exception {
    copier.loadOffset();
    copier.finishSeek(copier.getPosition().offset(), awaitedTimeMs);
  }

  private void resumeWithStartTime(long startTimeMs) throws Exception {
    var partition = new TopicPartition("events", 0);
    copier.loadOffset();
    try (var consumer =
        new MockConsumer<byte[], byte[]>("none") {
          @Override
          public synchronized Map<TopicPartition, OffsetAndTimestamp> offsetsForTimes(
              Map<TopicPartition, Long> timesMs) {
            assertThat(storedOffset).as("the stored offset at a search by time").hasValue(0);
            return Map.of(partition, new OffsetAndTimestamp(MARKER_OFFSET, startTimeMs));
          }
        }) {
      consumer.assign(List.of(partition));
      consumer.updateEndOffsets(Map.of(partition, 6L));
      SourceStart.SeekResult result =
          new SourceStart(
                  consumer,
                  new KafkaOptions(),
                  Instant.ofEpochMilli(startTimeMs).atOffset(ZoneOffset.UTC))
              .seekToStart(
                  partition,
                  copier.getPosition(),
                  new SourceStart.LogState(0, LEADER_EPOCH),
                  false);
      copier.finishSeek(result.offset(), result.awaitedTimeMs());
    }
  }

  private void copyRecords(long startOffset, long endOffset) throws Exception {
    copier.appendRecords(
        LongStream.range(startOffset, endOffset)
            .mapToObj(each -> createRecord(each, each))
            .toList());
    copier.setConsumerPosition(endOffset);
  }

  private Optional<SourceRoute.Heartbeat> sendHeartbeat() {
    Optional<SourceRoute.Heartbeat> heartbeat = copier.beginHeartbeat();
    heartbeat.ifPresent(
        each -> {
          if (storedOffset.compareAndSet(each.start(), each.end())) {
            storedTag = each.lastRecord();
          }
          copier.finishHeartbeat(each, storedOffset.get());
        });
    return heartbeat;
  }

  private void appendBatch(HttpExchange exchange) throws IOException {
    try (exchange) {
      var query =
          new QueryParameters(
              new Request(
                  "POST",
                  exchange.getRequestURI(),
                  EmptyHttpHeaders.INSTANCE,
                  exchange.getLocalAddress(),
                  exchange.getRemoteAddress(),
                  exchange.getRequestBody(),
                  ""),
              Set.of(
                  "source",
                  "name",
                  "partition",
                  "start",
                  "end",
                  "caught_up",
                  "lag",
                  "location",
                  "checksum"));
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (query.find("end") != null
          && storedOffset.compareAndSet(
              query.getNumber("start", Long.MAX_VALUE), query.getNumber("end", Long.MAX_VALUE))) {
        storedTag =
            new SourceWriter.RecordTag(
                query.getNumber("location", Long.MAX_VALUE),
                (int) query.getNumber("checksum", Integer.MAX_VALUE));
        SourceRoute.BATCH_CODEC
            .fromByteArray(body)
            .forEach(message -> storedTimestamps.add(message.timestampMs()));
      }
      exchange.sendResponseHeaders(200, 0);
      exchange
          .getResponseBody()
          .write(
              Json.MAPPER.writeValueAsBytes(
                  new SourceWriter.Position(storedOffset.get(), storedTag)));
    }
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(long offset, long timestampMs) {
    return new ConsumerRecord<>(
        "events",
        0,
        offset,
        timestampMs,
        TimestampType.CREATE_TIME,
        -1,
        0,
        null,
        new byte[0],
        new RecordHeaders(),
        Optional.of(LEADER_EPOCH));
  }
}
