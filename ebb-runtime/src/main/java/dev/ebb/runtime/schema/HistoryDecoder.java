package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.StaleFields;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.SchemaHistory;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Decodes the values of all versions in a history, with the codec of the current version. */
public final class HistoryDecoder<T> {
  private final IntFunction<Function<Decoder, T>> readerFactory;
  private final Map<Integer, Function<Decoder, T>> readersByVersion = new HashMap<>();

  HistoryDecoder(IntFunction<Function<Decoder, T>> readerFactory) {
    this.readerFactory = readerFactory;
  }

  /** Returns a decoder of the records that have passed a link of {@code layout}. */
  public static <T> HistoryDecoder<T> forLink(Layout layout, int linkIndex, Codec<T> codec) {
    return forHistory(layout, layout.links().get(linkIndex).records(), codec);
  }

  public static <T> HistoryDecoder<T> forHistory(
      Layout layout, SchemaHistory history, Codec<T> codec) {
    return new HistoryDecoder<>(
        version -> {
          StaleFields staleFields = RestoredFields.findStaleFields(layout, version);
          Function<Decoder, T> reader =
              SchemaConversion.createReader(
                  history.getSchema(version),
                  history.listSchemasAfter(version),
                  history.listProjections(version),
                  StaleFields.NONE,
                  codec);
          return bindForm(
              layout.hasLegacyForm(version),
              history.getSchema(version),
              decoder -> staleFields.callDecoder(() -> reader.apply(decoder)));
        });
  }

  /**
   * Returns {@code reader} in the form of the values that have the schema {@code written}. One
   * without a format has the same bytes in both forms.
   */
  public static <T> Function<Decoder, T> bindForm(
      boolean hasLegacyForm, Schema written, Function<Decoder, T> reader) {
    return hasLegacyForm && Schemas.mayUseFormat(written)
        ? decoder -> LegacyForm.call(() -> reader.apply(decoder))
        : reader;
  }

  /** Reads a value that {@code version} of the pipeline wrote. */
  public T decode(int version, Decoder decoder) {
    return readersByVersion.computeIfAbsent(version, readerFactory::apply).apply(decoder);
  }
}
