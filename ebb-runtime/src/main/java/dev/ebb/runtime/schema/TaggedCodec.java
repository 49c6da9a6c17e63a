package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.RowLayout;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.SelfDescribingCodec;
import dev.ebb.cluster.metadata.SchemaHistory;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a state's value: the version that introduced its schema, then the value. The
 * high bit of the first byte marks the {@link RowLayout}, so each write may choose either layout.
 *
 * @param rowCodec null if new values have the usual layout
 */
public record TaggedCodec<V>(
    int tag,
    Codec<V> codec,
    @Nullable Codec<V> rowCodec,
    HistoryDecoder<V> earlierValues,
    HistoryDecoder<V> earlierRows)
    implements Codec<V> {
  /** Precedes a tag that does not fit in seven bits. */
  private static final int LONG_TAG_MARKER = 0;

  private static final int ROW_FLAG = 0x80;

  /** A wider row could exceed the 127 bytes up to which a key's values share one entry. */
  private static final int MAX_PREFIX_BYTES = 96;

  /** Returns a codec that writes the latest schema of {@code history}, and reads all of them. */
  static <V> Codec<V> create(
      SchemaHistory history, Codec<V> codec, boolean writesRows, HistoryDecoder<V> earlierValues) {
    // Only a complete schema can read a row that a later version has no row codec for.
    boolean isDescribed =
        codec.getSchema().streamParts().noneMatch(Schema.Opaque.class::isInstance);
    int prefixBytes =
        writesRows && isDescribed ? RowLayout.computePrefixWidth(codec.getSchema()) : 0;
    return new TaggedCodec<>(
        history.revisions().getLast().firstVersion(),
        SelfDescribingCodec.enableWithin(codec),
        prefixBytes > 0 && prefixBytes <= MAX_PREFIX_BYTES
            ? RowLayout.findRowCodec(codec).orElse(null)
            : null,
        earlierValues,
        new HistoryDecoder<>(
            version -> {
              var schema = new ResolvedSchema(history.getSchema(version));
              return row ->
                  earlierValues.decode(
                      version,
                      new Decoder(
                          DatumWriter.encodeDatum(schema, DatumReader.readRow(schema, row))));
            }));
  }

  /** Returns whether {@link #encode} writes one byte, {@link #getMarker}, before the body. */
  public boolean hasShortTag() {
    return tag <= Byte.MAX_VALUE;
  }

  /** Returns the first byte that {@link #encode} writes. */
  public byte getMarker() {
    return (byte) ((rowCodec == null ? 0 : ROW_FLAG) | (hasShortTag() ? tag : LONG_TAG_MARKER));
  }

  /** Returns the codec of what {@link #encode} writes after the tag. */
  public Codec<V> getBodyCodec() {
    return rowCodec == null ? codec : rowCodec;
  }

  @Override
  public void encode(V value, Encoder encoder) {
    encoder.writeByte(getMarker());
    if (!hasShortTag()) {
      encoder.writeVarLong(tag);
    }
    getBodyCodec().encode(value, encoder);
  }

  @Override
  public V decode(Decoder decoder) {
    byte firstByte = decoder.readByte();
    boolean isRow = (firstByte & ROW_FLAG) != 0;
    int shortTag = firstByte & Byte.MAX_VALUE;
    int storedTag = shortTag == LONG_TAG_MARKER ? (int) decoder.readVarLong() : shortTag;
    Codec<V> current = isRow ? rowCodec : codec;
    return storedTag == tag && current != null
        ? current.decode(decoder)
        : (isRow ? earlierRows : earlierValues).decode(storedTag, decoder);
  }
}
