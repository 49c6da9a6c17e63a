package dev.ebb.json;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.KeyEncoding;
import dev.ebb.api.codec.StaleFields;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.api.compat.Revision;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The binding of one type in each {@link Revision}. Only a replay creates an earlier one. */
final class Bindings<T> {
  @FunctionalInterface
  interface Factory<T> {
    Binding<T> createBinding(boolean isKey);
  }

  private final Class<T> type;

  private final Factory<T> factory;
  private final Binding<T> latest;
  private volatile @Nullable Binding<T> secondRelease;
  private volatile @Nullable Binding<T> keys;

  /** {@code factory} creates the binding of the current revision. */
  Bindings(Class<T> type, Factory<T> factory) {
    this.type = type;
    this.factory = factory;
    latest = Revision.LATEST.call(() -> factory.createBinding(/* isKey= */ false));
  }

  /**
   * Returns a format that tries {@code directReader} first.
   *
   * @param times null unless the format is the stored one, and is JSON text
   */
  Format<T> toFormat(
      @Nullable ValueReader directReader, boolean isStored, @Nullable PatternedTimes times) {
    Function<T, byte[]> serializer = value -> getCurrent().writeValue(value);
    Function<byte[], T> parser = json -> getCurrent().readValue(Bytes.wrap(json), StaleFields.NONE);
    Function<T, byte[]> writer = value -> SubclassCheck.writeValue(value, serializer, parser);
    Function<Bytes, T> reader =
        json -> {
          StaleFields staleFields = isStored ? StaleFields.getCurrent() : StaleFields.NONE;
          Object value =
              directReader == null || !staleFields.isEmpty()
                  ? null
                  : DirectReaders.tryRead(directReader, json);
          return value != null ? type.cast(value) : getCurrent().readValue(json, staleFields);
        };
    if (times == null) {
      return Format.ofSlices(writer, reader);
    }
    Function<Bytes, T> plainReader = json -> getCurrent().readValue(json, StaleFields.NONE);
    return Format.ofSlices(
        value -> times.appendPatch(writer.apply(value), value, serializer, plainReader),
        stored -> times.readValue(stored, reader));
  }

  private Binding<T> getKeyBinding() {
    Binding<T> binding = keys;
    if (binding == null) {
      binding = factory.createBinding(/* isKey= */ true);
      keys = binding;
    }
    return binding;
  }

  private Binding<T> getCurrent() {
    if (KeyEncoding.isActive() && !ReplayRules.PRESENTED_JSON.isActive()) {
      return getKeyBinding();
    }
    if (!ReplayRules.SECOND_RELEASE_JSON_MAPPER.isActive()) {
      return latest; // It also has the plain mapper of V1.
    }
    Binding<T> binding = secondRelease;
    if (binding == null) {
      binding = factory.createBinding(/* isKey= */ false);
      secondRelease = binding;
    }
    return binding;
  }
}
