package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The function of {@link KeyedStream#toTable}. Only the engine uses it. */
public record TableFunction(
    Function<Object, @Nullable Object> valueSelector, Codec<Object> updateCodec)
    implements KeyedProcessFunction<Object, Object, Object> {
  @Override
  public void process(Object record, KeyedContext<Object, Object> context) {
    context.emit(createUpdate(context.getKey(), record));
  }

  public TableUpdate createUpdate(Object key, Object record) {
    return new TableUpdate(key, valueSelector.apply(record));
  }
}
