package dev.ebb.faults.pipeline;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codec;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/**
 * Adds a large record to each handoff, which the next chain discards. That chain thus reduces its
 * input, and logs its effects in place of its slices.
 */
public final class FillerRecords {
  public static final String PARAMETER = "filler-records";

  /** About 4 KB, which is over twice the effects of one event. */
  private static final List<ChainState> STATES =
      Collections.nCopies(200, new ChainState(Long.MIN_VALUE, Long.MIN_VALUE));

  private FillerRecords() {}

  static KeyedStream<Integer, Trace> keyWithFillers(
      String name, Stream<Trace> traces, Function<Trace, Integer> keySelector, Codec<Trace> codec) {
    return traces
        .<Trace>flatMap(
            "add-" + name,
            (trace, context) -> {
              context.emit(trace);
              context.emit(new Trace(trace.event(), trace.revision(), STATES));
            },
            codec)
        .keyBy(keySelector, KeyType.INT)
        .filter("remove-" + name, trace -> !trace.states().equals(STATES));
  }
}
