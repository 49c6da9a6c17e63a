package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.control.Counters;
import java.util.ArrayList;
import java.util.List;

/**
 * Logs what the stages of a {@link ParsePrefix} have counted in a block, since a replay skips them.
 */
final class PrefixCounts {
  /** No batch of an {@link OutputPort} starts with this. */
  private static final long HEADER = 2;

  private static final Codec<List<Counters.Count>> CODEC =
      Codecs.ofList(Codecs.ofRecord(Counters.Count.class));

  private PrefixCounts() {}

  /**
   * Prepends the counts of {@code operators}, if they have any, to the first of {@code batches}.
   * Returns false if there is no batch to hold them.
   */
  static boolean tryPrependCounts(List<Operator> operators, List<Bytes> batches) {
    var counts = new ArrayList<Counters.Count>();
    operators.forEach(operator -> operator.collectCounts(counts::add));
    if (counts.isEmpty() || batches.isEmpty()) {
      return counts.isEmpty();
    }
    var encoder = new Encoder();
    encoder.writeVarLong(HEADER);
    CODEC.encode(counts, encoder);
    Bytes first = batches.getFirst();
    encoder.writeRaw(first.array(), first.offset(), first.length());
    batches.set(0, encoder.asBytes());
    return true;
  }

  /**
   * Gives any counts in {@code batch} back to {@code operators}, and returns a decoder of the rest.
   */
  static Decoder restoreCounts(List<Operator> operators, Bytes batch) {
    var decoder = new Decoder(batch);
    if (decoder.readVarLong() != HEADER) {
      return new Decoder(batch);
    }
    for (Counters.Count count : CODEC.decode(decoder)) {
      operators.stream()
          .filter(
              operator -> !operator.stage.isTopic() && operator.stage.name().equals(count.stage()))
          .forEach(operator -> operator.incrementCounter(count.name(), count.value()));
    }
    return decoder;
  }
}
