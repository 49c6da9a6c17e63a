package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.workload.Event;
import java.util.List;
import java.util.function.Consumer;

/**
 * The reference for one path from the input of a synthetic pipeline to a pair of output topics.
 * Every position passes one stage, then is selected and copied, and then passes the other stages.
 *
 * @param stageCount the stages after the first
 * @param selectionInterval one of so many of a truck's positions takes this path
 * @param sampleInterval one of so many of a truck's positions is written as a sample
 */
record DigestBranch(
    String name, int stageCount, int copyCount, int selectionInterval, int sampleInterval) {
  /** Receives what leaves the last stage. */
  interface ItemSink {
    void accept(int copy, long timestamp, long digest, boolean isSample);
  }

  static final List<DigestBranch> REKEY = List.of(new DigestBranch("rekey", 6, 1, 1, 100));
  static final List<DigestBranch> FAN_OUT =
      List.of(
          new DigestBranch("group", 1, 1, 1, 500),
          new DigestBranch("tag", 1, 3, 1, 500),
          new DigestBranch("audit", 2, 1, 10, 500));

  static long foldDigest(long digest, long value) {
    return Long.rotateLeft((digest + value + 1) * 0x9E3779B97F4A7C15L, 29);
  }

  String getSamplesTopic() {
    return name + "-samples";
  }

  String getTotalsTopic() {
    return name + "-totals";
  }

  /** Returns a processor for the positions of one truck, in their order. */
  Consumer<Event.Position> createProcessor(ItemSink sink) {
    long[] firstDigest = new long[1];
    long[][] digests = new long[copyCount][stageCount];
    return position -> {
      firstDigest[0] = foldDigest(firstDigest[0], position.seq());
      long phase = position.seq() + position.truck();
      for (int copy = 0; copy < copyCount && phase % selectionInterval == 0; copy++) {
        long value = firstDigest[0] + copy;
        for (int stage = 0; stage < stageCount; stage++) {
          value = foldDigest(digests[copy][stage], value);
          digests[copy][stage] = value;
        }
        sink.accept(copy, position.timestamp(), value, phase % sampleInterval == 0);
      }
    };
  }
}
