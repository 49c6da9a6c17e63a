package dev.ebb.json.jackson;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.ser.std.DelegatingSerializer;

/** A delegating serializer that also works for a property with a {@link JsonFormat} shape. */
public abstract class SerializerDecorator extends DelegatingSerializer {
  protected SerializerDecorator(ValueSerializer<?> standard) {
    super(standard);
  }

  /** Null makes Jackson create another serializer. The superclass throws on the delegate's null. */
  @Override
  public @Nullable ValueSerializer<?> withFormatOverrides(
      SerializationConfig config, JsonFormat.Value overrides) {
    return _delegatee.withFormatOverrides(config, overrides) == null
        ? null
        : super.withFormatOverrides(config, overrides);
  }
}
