package dev.ebb.api;

import java.time.Duration;

/** How event time is divided into windows. */
public sealed interface Windows {
  /** Returns adjacent windows that start at the multiples of {@code size} since 1970, in UTC. */
  static Windows tumbling(Duration size) {
    return sliding(size, size);
  }

  /** Returns windows of {@code size} that start at each multiple of {@code slide}. */
  static Windows sliding(Duration size, Duration slide) {
    return new Sliding(size.toMillis(), slide.toMillis());
  }

  /** Returns windows that end {@code gap} after a key's record, unless another follows sooner. */
  static Windows session(Duration gap) {
    return new Sessions(gap.toMillis());
  }

  /** See {@link #sliding}. */
  record Sliding(long sizeMs, long slideMs) implements Windows {}

  /** See {@link #session}. */
  record Sessions(long gapMs) implements Windows {}
}
