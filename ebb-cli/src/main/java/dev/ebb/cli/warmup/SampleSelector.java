package dev.ebb.cli.warmup;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.gateway.batch.KafkaBatchDecoder;
import dev.ebb.worker.topic.BatchDecoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Reduces a sample to few batches that still hold its rare kinds of records. The JVM discards
 * compiled code when the first record of another kind arrives. Only the size tells the kind here.
 */
final class SampleSelector {
  /** Each further record may cost the new worker a request to the object store. */
  static final int RECORD_COUNT = 500;

  private static final double SIZE_CLASS_RATIO = 1.25;

  private SampleSelector() {}

  /** Returns each batch with a new size of record, and others up to {@link #RECORD_COUNT}. */
  static List<Bytes> selectBatches(List<Bytes> batches, BatchDecoder decoder) {
    var selected = new ArrayList<Bytes>();
    var sizeClasses = new BitSet();
    int recordCount = 0;
    for (Bytes batch :
        batches.stream().map(KafkaBatchDecoder::splitBatches).flatMap(List::stream).toList()) {
      List<Message> messages = decoder.decodeBatch(batch);
      int previousClassCount = sizeClasses.cardinality();
      messages.forEach(message -> sizeClasses.set(computeSizeClass(message)));
      if (recordCount < RECORD_COUNT || sizeClasses.cardinality() > previousClassCount) {
        selected.add(batch);
        recordCount += messages.size();
      }
    }
    return selected;
  }

  private static int computeSizeClass(Message message) {
    Bytes value = message.value();
    return value == null ? 0 : (int) (Math.log1p(value.length()) / Math.log(SIZE_CLASS_RATIO));
  }
}
