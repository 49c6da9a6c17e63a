package dev.ebb.api.codec;

import java.lang.invoke.MethodHandle;
import java.util.List;

/** What a {@link CodecHandles} was composed of, from which {@link FixedRow} derives accessors. */
sealed interface CodecShape {
  record OfPrimitive(Class<?> type) implements CodecShape {}

  record OfRecord(
      MethodHandle constructor, List<MethodHandle> accessors, List<CodecShape> components)
      implements CodecShape {}

  record OfCodec(Codec<?> codec) implements CodecShape {}

  /** Handles of a variable width. */
  record Opaque() implements CodecShape {}
}
