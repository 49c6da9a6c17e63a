package dev.ebb.worker.schema;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.cluster.metadata.SchemaHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Decodes the values of all versions in a history, with the codec of the current version. */
public final class HistoryDecoder<T> {
  private final SchemaHistory history;
  private final IntFunction<List<Schema>> projectionsByVersion;
  private final Codec<T> codec;
  private final Map<Integer, Function<Decoder, T>> readersByVersion = new HashMap<>();

  public HistoryDecoder(SchemaHistory history, Codec<T> codec) {
    this(history, history::listProjections, codec);
  }

  HistoryDecoder(
      SchemaHistory history, IntFunction<List<Schema>> projectionsByVersion, Codec<T> codec) {
    this.projectionsByVersion = projectionsByVersion;
    this.history = history;
    this.codec = codec;
  }

  /** Reads a value that {@code version} of the pipeline wrote. */
  public T decode(int version, Decoder decoder) {
    return readersByVersion
        .computeIfAbsent(
            version,
            _ ->
                SchemaConversion.createReader(
                    history.getSchema(version), projectionsByVersion.apply(version), codec))
        .apply(decoder);
  }
}
