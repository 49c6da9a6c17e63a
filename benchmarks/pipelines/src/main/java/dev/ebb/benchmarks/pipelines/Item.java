package dev.ebb.benchmarks.pipelines;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * A position on its way through a pipeline.
 *
 * @param copy tells apart the items that one position becomes
 * @param digest depends on all earlier items of this truck and copy, at every stage so far
 */
public record Item(int truck, int copy, long seq, long timestamp, long digest) {
  static final Codec<Item> CODEC = Codecs.ofRecord(Item.class);

  /** Reads {@code truck}, {@code seq} and {@code ts}, which the generator writes first. */
  static Item parse(Message message) {
    ByteBuffer text = Objects.requireNonNull(message.value(), "value").toByteBuffer();
    int truck = Math.toIntExact(readNumber(text));
    long seq = readNumber(text);
    return new Item(truck, 0, seq, readNumber(text), seq);
  }

  Item withDigest(long newDigest) {
    return new Item(truck, copy, seq, timestamp, newDigest);
  }

  Item createCopy(int copyIndex) {
    return new Item(truck, copyIndex, seq, timestamp, digest + copyIndex);
  }

  /** Identifies the items whose order is the same at every stage. */
  long getFlow() {
    return (long) copy << Integer.SIZE | truck;
  }

  /** Returns another key for each {@code salt}, and so another shard. No two flows share a key. */
  long hashFlow(int salt) {
    return getFlow() * 0x9E3779B97F4A7C15L + salt;
  }

  /** Returns whether this is one of its truck's every {@code interval} positions. */
  boolean isSampled(int interval) {
    return (seq + truck) % interval == 0;
  }

  private static long readNumber(ByteBuffer text) {
    while (text.get() != ':') {
      // Skips the field's name.
    }
    long number = 0;
    for (byte digit = text.get(); digit != ','; digit = text.get()) {
      number = 10 * number + digit - '0';
    }
    return number;
  }
}
