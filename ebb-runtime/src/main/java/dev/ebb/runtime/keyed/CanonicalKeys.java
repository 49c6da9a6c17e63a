package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import java.util.OptionalInt;
import java.util.function.Supplier;

/** The form in which each key has one encoding. */
public final class CanonicalKeys implements KeyForm {
  private final Codec<Object> codec;
  private final Codec<Object> entryCodec;
  private final Codec<Object> wakeupCodec;

  public CanonicalKeys(TaskState state, Codec<Object> codec) {
    this.codec = codec;
    Schema schema = codec.getSchema();
    Codec<Object> canonical = KeyCodecs.toCanonical(codec);
    entryCodec = UnreadableKey.extendCodec(state, schema, canonical, _ -> OptionalInt.empty());
    wakeupCodec =
        schema.streamParts().anyMatch(Schema.Opaque.class::isInstance)
            ? new DelimitedCodec(canonical)
            : entryCodec;
  }

  @Override
  public Codec<Object> getEntryCodec() {
    return entryCodec;
  }

  @Override
  public Codec<Object> getWakeupCodec() {
    return wakeupCodec;
  }

  @Override
  public Codec<Object> getTableDecoder(String tableName) {
    return codec;
  }

  @Override
  public <M> NamedTable<M> openNamedTable(
      String tableName, Codec<M> nameCodec, Supplier<Object> currentKey) {
    return new NamedTable<>(tableName, KeyCodecs.toCanonical(nameCodec));
  }

  /** Prefixes a length, by which the next wakeup is found if no schema describes a rejected key. */
  private record DelimitedCodec(Codec<Object> codec) implements Codec<Object> {
    @Override
    public void encode(Object key, Encoder encoder) {
      encoder.writeBytes(
          key instanceof UnreadableKey(Bytes encoding, _)
              ? encoding
              : Bytes.wrap(codec.toByteArray(key)));
    }

    @Override
    public Object decode(Decoder decoder) {
      byte[] encoding = decoder.readBytes().toByteArray();
      try {
        return codec.fromByteArray(encoding);
      } catch (RuntimeException e) {
        return new UnreadableKey(Bytes.wrap(encoding), e);
      }
    }
  }
}
