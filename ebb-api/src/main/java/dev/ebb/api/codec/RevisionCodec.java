package dev.ebb.api.codec;

import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import java.util.List;
import java.util.Map;

/**
 * The form in which a {@link Revision} stores one of the engine's records or sealed interfaces. At
 * any depth, it omits the components that exist only {@link Since} a later revision. These decode
 * as 0, false, null, empty, the first variant, or a record of such values. Pipelines have no use
 * for this class.
 */
public final class RevisionCodec<T> implements Codec<T> {
  /** Most processes never read an earlier form. */
  private final Lazy<Codec<T>> derived;

  public RevisionCodec(Class<T> type, Revision revision) {
    this(type, revision, Map.of());
  }

  /** Uses {@code componentCodecs} as {@link Codecs#ofRecord(Class, Map)} does. */
  public RevisionCodec(Class<T> type, Revision revision, Map<Class<?>, Codec<?>> componentCodecs) {
    derived = new Lazy<>(() -> new CodecResolver(componentCodecs, revision).resolveCodec(type));
  }

  @Override
  public void encode(T value, Encoder encoder) {
    derived.get().encode(value, encoder);
  }

  @Override
  public T decode(Decoder decoder) {
    return derived.get().decode(decoder);
  }

  @Override
  public Schema getSchema() {
    return derived.get().getSchema();
  }

  /** Takes no bytes, and decodes what {@code codec} makes of zeros. */
  record OmittedComponent<T>(Codec<T> codec) implements Codec<T> {
    private static final Bytes ZEROS = Bytes.wrap(new byte[1024]);

    @Override
    public void encode(T value, Encoder encoder) {}

    @Override
    public T decode(Decoder decoder) {
      return codec.decode(new Decoder(ZEROS));
    }

    @Override
    public Schema getSchema() {
      return new Schema.RecordOf("", List.of());
    }
  }
}
