package dev.ebb.worker.format;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The inputs that a task logs together and processes at one time. A task numbers its blocks from 0
 * across all its owners, so a replay recognizes repeats and gaps.
 */
public record Block(long number, long timeMs, List<Input> inputs) {
  public long countRecords() {
    long recordCount = 0;
    for (Input input : inputs) {
      recordCount += input.recordCount();
    }
    return recordCount;
  }

  /** Returns false for a block that only advances the task's time. */
  public boolean hasAdmittedInputs() {
    for (Input input : inputs) {
      if (!(input instanceof Input.Derived)) {
        return true;
      }
    }
    return false;
  }

  public boolean hasSlice() {
    for (Input input : inputs) {
      if (input instanceof Input.Slice) {
        return true;
      }
    }
    return false;
  }

  public int countSliceBytes() {
    int byteCount = 0;
    for (Input input : inputs) {
      byteCount += input instanceof Input.Slice slice ? slice.estimateUnpackedBytes() : 0;
    }
    return byteCount;
  }

  /** Returns the form that is logged with {@link BlockChangelog}, whose slices have no records. */
  public Block removeSliceRecords() {
    var emptied = new ArrayList<Input>(inputs.size());
    for (Input input : inputs) {
      emptied.add(input instanceof Input.Slice slice ? slice.removeRecords(timeMs) : input);
    }
    return new Block(number, timeMs, emptied);
  }

  public boolean lacksSliceRecords() {
    return inputs.stream()
        .anyMatch(input -> input instanceof Input.Slice && input.recordCount() == 0);
  }

  public boolean isParsed() {
    for (Input input : inputs) {
      if (input instanceof Input.Parsed) {
        return true;
      }
    }
    return false;
  }

  public int getSizeBytes() {
    int sizeBytes = 0;
    for (Input input : inputs) {
      sizeBytes += getSizeBytes(input);
    }
    return sizeBytes;
  }

  /**
   * Returns when a pseudorandom record of the inputs of {@code type} entered the cluster, or the
   * block's time if there is none. With the oldest record, one late input would make all outputs
   * seem late.
   */
  public long sampleOriginTimeMs(Class<? extends Input> type) {
    var random = new SplittableRandom(number);
    long originTimeMs = timeMs;
    long recordCount = 0;
    for (Input input : inputs) {
      if (type.isInstance(input) && input.recordCount() > 0) {
        recordCount += input.recordCount();
        if (random.nextLong(recordCount) < input.recordCount()) {
          originTimeMs = input.originTimeMs();
        }
      }
    }
    return originTimeMs;
  }

  /** Counts a header too, so that limits in bytes also bound the number of tiny inputs. */
  public static int getSizeBytes(Input input) {
    return 64
        + (input instanceof Input.Slice slice
            ? slice.estimateUnpackedBytes()
            : input.payload().length());
  }
}
