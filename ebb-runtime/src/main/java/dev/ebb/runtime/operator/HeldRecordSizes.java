package dev.ebb.runtime.operator;

import dev.ebb.api.codec.DryRun;
import dev.ebb.api.codec.SelfDescribingCodec;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.IdentityHashMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap of the records in an interrupted batch. A replay is interrupted elsewhere, so
 * this must have no effect on the chain. In particular, it resolves no external value.
 */
final class HeldRecordSizes {
  private static final int MAX_SAMPLE_COUNT = 8;

  /** An object's header, and its slot in a batch. */
  private static final int RECORD_OVERHEAD_BYTES = 32;

  /** Encoding a larger record again after each turn could take longer than the turn. */
  private static final long MAX_UNCACHED_BYTES = 4 << 10;

  private final ChainContext chain;
  private final Int2ObjectMap<DryRun> dryRunsByEdge = new Int2ObjectOpenHashMap<>();
  private @Nullable IdentityHashMap<Object, Long> previousSizes;
  private @Nullable IdentityHashMap<Object, Long> sizes;

  HeldRecordSizes(ChainContext chain) {
    this.chain = chain;
  }

  /** Ends the estimates of one interruption, and releases the records that were not among them. */
  void finishEstimates() {
    previousSizes = sizes;
    sizes = null;
  }

  long estimateBytes(int recordCount, IntFunction<Object> records, IntUnaryOperator edgeIds) {
    return extrapolateBytes(
        recordCount, index -> findSize(records.apply(index), edgeIds.applyAsInt(index)));
  }

  /** The last record counts only once: it may have ended the turn because it is unusually large. */
  static long extrapolateBytes(int recordCount, IntToLongFunction sizeByIndex) {
    // An odd stride does not always fall on the same phase of alternating sizes.
    int stride = recordCount <= MAX_SAMPLE_COUNT ? 1 : (recordCount / MAX_SAMPLE_COUNT) | 1;
    long byteCount = (long) RECORD_OVERHEAD_BYTES * recordCount;
    int index = recordCount - 1;
    for (int weight = 1; index >= 0; weight = Math.min(stride, index + 1)) {
      byteCount += weight * sizeByIndex.applyAsLong(index);
      index -= weight;
    }
    return byteCount;
  }

  private long findSize(Object record, int edgeId) {
    int flatSize = FlatSizes.getSize(record.getClass());
    if (flatSize != FlatSizes.NOT_FLAT) {
      return flatSize;
    }
    Long known = previousSizes == null ? null : previousSizes.get(record);
    long byteCount = known != null ? known : measureRecord(record, edgeId);
    if (byteCount > MAX_UNCACHED_BYTES) {
      if (sizes == null) {
        sizes = new IdentityHashMap<>();
      }
      sizes.put(record, byteCount);
    }
    return byteCount;
  }

  private long measureRecord(Object record, int edgeId) {
    try {
      return dryRunsByEdge.computeIfAbsent(edgeId, this::createDryRun).measureValue(record);
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable _) {
      return 0; // The record fails where it is encoded.
    }
  }

  private DryRun createDryRun(int edgeId) {
    return new DryRun(
        SelfDescribingCodec.enableWithin(chain.getEdge(edgeId).input().codec()),
        chain.state.getBuffers().createEncoder());
  }
}
