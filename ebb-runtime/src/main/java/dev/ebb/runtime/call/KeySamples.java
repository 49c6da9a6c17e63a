package dev.ebb.runtime.call;

import dev.ebb.runtime.keyed.BatchKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Samples the keys of one task, with no work per record: by count at the end of a batch, and by
 * time from another thread. The samples affect no result.
 */
public final class KeySamples {
  /** The stride adapts, so that between half and all of this count precede each {@link #drain}. */
  private static final int TARGET_SAMPLE_COUNT = 32;

  private static final int MAX_STRIDE = 1 << 28;

  /** A key that represents {@code weight} records. */
  public record CountSample(Object key, int weight) {}

  private final SplittableRandom random = new SplittableRandom(0);
  private final List<CountSample> countSamples = new ArrayList<>();
  private final Queue<Object> timeSamples = new ConcurrentLinkedQueue<>();
  private int stride = 1;
  private int nextIndex;

  /** Passes on the samples since the previous call, and discards them. */
  public void drain(Consumer<CountSample> onCountSample, Consumer<Object> onTimeSample) {
    if (countSamples.size() < TARGET_SAMPLE_COUNT / 2) {
      stride = Math.max(1, stride / (countSamples.isEmpty() ? 8 : 2));
      nextIndex = Math.min(nextIndex, stride);
    }
    countSamples.forEach(onCountSample);
    countSamples.clear();
    for (Object key = timeSamples.poll(); key != null; key = timeSamples.poll()) {
      onTimeSample.accept(key);
    }
  }

  public void sampleBatch(BatchKeys keys) {
    while (nextIndex < keys.size()) {
      addCountSample(keys.get(nextIndex));
    }
    nextIndex -= keys.size();
  }

  /** Any thread may call it. */
  void addTimeSample(Object key) {
    timeSamples.add(key);
  }

  /** The gaps are random, since keys may repeat with a period. Their mean is the stride. */
  private void addCountSample(Object key) {
    countSamples.add(new CountSample(key, stride));
    if (countSamples.size() >= TARGET_SAMPLE_COUNT && countSamples.size() % 8 == 0) {
      stride = Math.min(2 * stride, MAX_STRIDE);
    }
    nextIndex += 1 + random.nextInt(2 * stride - 1);
  }
}
