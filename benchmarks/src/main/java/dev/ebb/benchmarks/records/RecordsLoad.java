package dev.ebb.benchmarks.records;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * A closed loop of writers, each with its own keys. A writer sends one record for each key, then
 * random ones until the load is finished, and then each key's final record.
 */
public final class RecordsLoad {
  public static final int MAX_KEY_COUNT = RecordSource.MAX_KEY_COUNT;

  private static final String RESULT_TOPIC = "results";
  private static final Duration RESULT_TIMEOUT = Duration.ofMinutes(1);

  private final long[] expectedDigests;
  private final LongAdder recordCount = new LongAdder();
  private final CompletableFuture<?>[] preloads;
  private final CompletableFuture<?>[] writers;
  private volatile boolean isFinished;
  private volatile Duration closingDelay = Duration.ZERO;

  /** Starts the writers. */
  public RecordsLoad(
      int keyCount, int recordBytes, int writerCount, Supplier<RecordWriter> writerFactory) {
    expectedDigests = new long[keyCount];
    preloads = new CompletableFuture<?>[writerCount];
    writers = new CompletableFuture<?>[writerCount];
    for (int index = 0; index < writerCount; index++) {
      var source =
          new RecordSource(
              (int) ((long) keyCount * index / writerCount),
              (int) ((long) keyCount * (index + 1) / writerCount),
              recordBytes,
              expectedDigests);
      var preload = new CompletableFuture<Boolean>();
      preloads[index] = preload;
      writers[index] =
          CompletableFuture.runAsync(
              () -> writeRecords(source, writerFactory, preload),
              Thread.ofPlatform().daemon()::start);
    }
  }

  /** Waits until each writer has sent a record for each of its keys, or has failed. */
  public void awaitPreload() {
    CompletableFuture.allOf(preloads).join();
  }

  /** Returns the number of records that the writers have accepted since their preloads. */
  public long getRecordCount() {
    return recordCount.sum();
  }

  /**
   * Sends the final records, and waits for all acknowledgements.
   *
   * @param closingDelay unless it is zero, they are sent again that much later, to close windows
   */
  public void finish(Duration closingDelay) throws InterruptedException, ExecutionException {
    this.closingDelay = closingDelay;
    isFinished = true;
    CompletableFuture.allOf(writers).get();
  }

  /**
   * Reads the output from its start until it has every key's digest, and returns its record count.
   *
   * @param areCopies whether the output holds the input records, and not only their digests
   * @throws IllegalStateException if a digest is wrong, repeated or missing
   */
  public long verifyResults(Consumer<byte[], byte[]> consumer, boolean areCopies) {
    consumer.assign(
        consumer.partitionsFor(RESULT_TOPIC).stream()
            .map(partition -> new TopicPartition(RESULT_TOPIC, partition.partition()))
            .toList());
    consumer.seekToBeginning(consumer.assignment());
    long[] digests = new long[expectedDigests.length];
    var pendingKeys = new BitSet();
    pendingKeys.set(0, expectedDigests.length);
    long resultCount = 0;
    while (!pendingKeys.isEmpty()) {
      ConsumerRecords<byte[], byte[]> results = consumer.poll(RESULT_TIMEOUT);
      if (results.isEmpty()) {
        throw new IllegalStateException(pendingKeys.cardinality() + " keys have no result");
      }
      resultCount += results.count();
      for (ConsumerRecord<byte[], byte[]> result : results) {
        int key = RecordSource.parseKey(result.key());
        if (!areCopies) {
          digests[key] = Long.parseLong(new String(result.value(), StandardCharsets.US_ASCII));
        }
        if (areCopies && !RecordSource.isFinal(result.value())) {
          digests[key] = RecordSource.addToDigest(digests[key], result.value());
        } else if (pendingKeys.get(key) && digests[key] == expectedDigests[key]) {
          pendingKeys.clear(key);
        } else {
          throw new IllegalStateException("the result of key " + key + " is wrong or repeated");
        }
      }
    }
    return resultCount;
  }

  private void writeRecords(
      RecordSource source,
      Supplier<RecordWriter> writerFactory,
      CompletableFuture<Boolean> preload) {
    try (RecordWriter writer = writerFactory.get()) {
      source.listKeys().forEach(key -> source.emitRecord(key, false, writer::writeRecord));
      preload.complete(true);
      while (!isFinished) {
        source.emitRecord(source.drawKey(), false, writer::writeRecord);
        recordCount.increment();
      }
      source.listKeys().forEach(key -> source.emitRecord(key, true, writer::writeRecord));
      if (closingDelay.isPositive()) {
        Thread.sleep(closingDelay);
        source.listKeys().forEach(key -> source.emitRecord(key, true, writer::writeRecord));
      }
    } catch (InterruptedException e) {
      throw new CompletionException(e);
    } finally {
      preload.complete(false);
    }
  }
}
