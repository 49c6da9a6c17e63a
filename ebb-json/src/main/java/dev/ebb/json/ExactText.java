package dev.ebb.json;

import java.util.function.Function;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializerBase;

/** Stores {@code type} as a marked string. Jackson's own form of it can still be read. */
record ExactText<T>(Class<T> type, Function<T, String> formatter, Function<String, T> textParser) {
  private static final String MARKER = "=";

  JacksonModule toModule() {
    var serializer =
        new ToStringSerializerBase(type) {
          @Override
          public String valueToString(Object value) {
            return MARKER + formatter.apply(type.cast(value));
          }
        };
    var modifier =
        new ValueDeserializerModifier() {
          @Override
          public ValueDeserializer<?> modifyDeserializer(
              DeserializationConfig config,
              BeanDescription.Supplier description,
              ValueDeserializer<?> standard) {
            return type.isAssignableFrom(description.getBeanClass())
                ? createDeserializer(standard)
                : standard;
          }
        };
    return new SimpleModule(type.getName())
        .addSerializer(type, serializer)
        .setDeserializerModifier(modifier);
  }

  private ValueDeserializer<?> createDeserializer(ValueDeserializer<?> standard) {
    return new DelegatingDeserializer(standard) {
      @Override
      protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
        return createDeserializer(delegate);
      }

      @Override
      public Object deserialize(JsonParser parser, DeserializationContext context) {
        String text = parser.getValueAsString("");
        return text.startsWith(MARKER)
            ? textParser.apply(text.substring(MARKER.length()))
            : super.deserialize(parser, context);
      }
    };
  }
}
