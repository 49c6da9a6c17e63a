package dev.ebb.api;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.ForwardingCodec;
import dev.ebb.api.codec.Lazy;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.LegacyForm;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The form of a whole message value, as other programs write and read it. A format is also a codec,
 * for records between stages and in state.
 */
public final class Format<T> implements ForwardingCodec<T> {
  public static final Format<Bytes> BYTES =
      of(Bytes::toByteArray, Bytes::wrap).withScalarSchema(Schema.Scalar.BYTES);

  /** Text in UTF-8. An unpaired surrogate is kept between stages, but rejected in a message. */
  public static final Format<String> TEXT =
      Format.<String>of(
              text -> Bytes.encodeUtf8Exact(text).array(),
              bytes ->
                  StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString())
          .withCodec(Codecs.STRING)
          .withScalarSchema(Schema.Scalar.STRING);

  /** Reads a value from all of {@code bytes}. */
  @FunctionalInterface
  public interface Parser<T> {
    T parse(byte[] bytes) throws IOException;
  }

  private record DelimitedCodec<T>(Function<T, byte[]> serializer, Function<Bytes, T> parser)
      implements Codec<T> {
    @Override
    public void encode(T value, Encoder encoder) {
      encoder.writeBytes(Bytes.wrap(serializer.apply(value)));
    }

    @Override
    public T decode(Decoder decoder) {
      return parser.apply(decoder.readBytes());
    }

    @Override
    public Schema getSchema() {
      return new Schema.Document(Map.of());
    }
  }

  private record DescribedCodec<T>(Codec<T> codec, Supplier<Schema> schema)
      implements ForwardingCodec<T> {
    @Override
    public Codec<T> getTarget() {
      return codec;
    }

    @Override
    public Schema getSchema() {
      return schema.get();
    }
  }

  private final Function<T, byte[]> serializer;
  private final Function<Bytes, T> parser;
  private final Codec<T> codec;
  private final @Nullable Supplier<Codec<T>> legacyCodec;

  private Format(
      Function<T, byte[]> serializer,
      Function<Bytes, T> parser,
      Codec<T> codec,
      @Nullable Supplier<Codec<T>> legacyCodec) {
    this.serializer = serializer;
    this.parser = parser;
    this.codec = codec;
    this.legacyCodec = legacyCodec;
  }

  /**
   * Returns the format of a serialization library. For a Protobuf message class, that is {@code
   * Format.of(Order::toByteArray, Order::parseFrom)}.
   */
  public static <T> Format<T> of(Function<T, byte[]> serializer, Parser<T> parser) {
    return ofSlices(serializer, bytes -> parse(parser, bytes));
  }

  /** Like {@link #of}, but {@code parser} gets a view of the value, which saves a copy. */
  public static <T> Format<T> ofSlices(Function<T, byte[]> serializer, Function<Bytes, T> parser) {
    return new Format<>(serializer, parser, new DelimitedCodec<>(serializer, parser), null);
  }

  /**
   * Returns a format that, as a codec, reads with {@code lenientParser}. That one must accept what
   * earlier versions of the pipeline wrote, which may lack fields or have further ones.
   *
   * @param fieldTypes the type of each field by its name; a deployment that changes one is refused
   */
  public Format<T> withStoredForm(Parser<T> lenientParser, Map<String, String> fieldTypes) {
    return withStoredForm(of(serializer, lenientParser), fieldTypes);
  }

  /** Like {@link #withStoredForm(Parser, Map)}, but also writes with {@code storedFormat}. */
  public Format<T> withStoredForm(Format<T> storedFormat, Map<String, String> fieldTypes) {
    var schema = new Schema.Document(Map.copyOf(fieldTypes));
    return withCodec(new DescribedCodec<>(storedFormat.codec, () -> schema));
  }

  /**
   * Returns a format with the same messages, whose state, keys and handoffs use {@code newCodec}.
   */
  public Format<T> withCodec(Codec<T> newCodec) {
    return new Format<>(serializer, parser, newCodec, legacyCodec);
  }

  /**
   * Returns a format that, in the {@link LegacyForm}, has the codec that {@code factory} creates at
   * its first use. Pipelines have no use for this method.
   */
  public Format<T> withLegacyCodec(Supplier<Codec<T>> factory) {
    return new Format<>(serializer, parser, codec, new Lazy<>(factory));
  }

  /**
   * Parses the value of {@code message}.
   *
   * @throws DecodingException if it is absent or malformed
   */
  public T readValue(Message message) {
    Bytes value = message.value();
    if (value == null) {
      throw new DecodingException("the message has no value");
    }
    return parser.apply(value);
  }

  /** Returns a message without a key. */
  public Message toMessage(T value) {
    return new Message(null, serialize(value));
  }

  public Message toMessage(String key, T value) {
    return new Message(Bytes.encodeUtf8Exact(key), serialize(value));
  }

  @Override
  public Codec<T> getTarget() {
    return legacyCodec != null && LegacyForm.isActive() ? legacyCodec.get() : codec;
  }

  /** Also reads the {@link LegacyForm}, in which a pipeline may have written its blobs. */
  @Override
  public T fromByteArray(byte[] bytes) {
    try {
      return getTarget().fromByteArray(bytes);
    } catch (DecodingException e) {
      if (legacyCodec == null) {
        throw e;
      }
      try {
        Codec<T> legacy = legacyCodec.get();
        return LegacyForm.call(() -> legacy.fromByteArray(bytes));
      } catch (DecodingException _) {
        throw e;
      }
    }
  }

  private Format<T> withScalarSchema(Schema.Scalar scalar) {
    var legacySchema = new Schema.Document(Map.of());
    return withCodec(
        new DescribedCodec<>(codec, () -> LegacyForm.isActive() ? legacySchema : scalar));
  }

  private Bytes serialize(T value) {
    return Bytes.wrap(serializer.apply(value));
  }

  private static <T> T parse(Parser<T> parser, Bytes bytes) {
    try {
      return parser.parse(bytes.toByteArray());
    } catch (IOException e) {
      throw new DecodingException("malformed value of " + bytes.length() + " bytes: " + e);
    }
  }
}
