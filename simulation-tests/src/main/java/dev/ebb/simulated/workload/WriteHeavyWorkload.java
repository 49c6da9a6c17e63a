package dev.ebb.simulated.workload;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import java.nio.ByteBuffer;

/**
 * Keeps hash chains at the ends of large blobs, so that the state outgrows the cache. Tasks thus
 * spill, merge, copy several chunks in a migration, and read blocks remotely after it.
 */
public final class WriteHeavyWorkload implements Workload {
  private static final int BLOB_COUNT = 6;
  private static final int BLOB_BYTES = 12_000;
  private static final int HASH_OFFSET = BLOB_BYTES - Long.BYTES;
  private static final BlobState.Descriptor<Integer> BLOBS =
      new BlobState.Descriptor<>("blobs", Codecs.INT);

  private final SequenceChecker results = new SequenceChecker(_ -> true);
  private final long[][] expectedHashes = new long[Event.KEY_COUNT][BLOB_COUNT];

  @Override
  public void defineStages(Stream<Event> events) {
    events
        .keyBy(Event::key, KeyType.INT)
        .process("rewrite", WriteHeavyWorkload::rewriteBlob, Event.CODEC)
        .keyBy(event -> event.key() % 5, KeyType.INT)
        .sinkTo("results", Event::toMessage);
  }

  @Override
  public void verifyOutput(String topic, Message message) {
    require(topic.equals("results"), "unexpected record in %s: %s", topic, message);
    Event event = Event.fromMessage(message);
    results.verifyNext(event);
    long[] hashes = expectedHashes[event.key()];
    int blob = event.sequence() % BLOB_COUNT;
    long hash = Event.mixHash(hashes[blob], event.sequence());
    require(event.hash() == hash, "expected hash %d, but got %s", hash, event);
    hashes[blob] = isRemoval(event) ? 0 : hash;
  }

  @Override
  public boolean isComplete(int[] sentCounts) {
    return results.isComplete(sentCounts);
  }

  private static void rewriteBlob(Event event, KeyedContext<Integer, Event> context) {
    BlobState<Integer> blobs = context.getState(BLOBS);
    int blob = event.sequence() % BLOB_COUNT;
    var previous = new byte[Long.BYTES];
    blobs.read(blob, HASH_OFFSET, previous, Long.BYTES);
    blobs.preload((blob + 1) % BLOB_COUNT);
    long hash = Event.mixHash(ByteBuffer.wrap(previous).getLong(), event.sequence());
    if (isRemoval(event)) {
      blobs.remove(blob);
    } else {
      blobs.put(blob, ByteBuffer.allocate(BLOB_BYTES).putLong(HASH_OFFSET, hash).array());
    }
    context.emit(event.withValues(hash, context.getRandom().nextLong()));
  }

  private static boolean isRemoval(Event event) {
    return event.sequence() % 7 == 6;
  }
}
