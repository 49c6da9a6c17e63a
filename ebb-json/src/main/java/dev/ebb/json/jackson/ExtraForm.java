package dev.ebb.json.jackson;

import java.lang.invoke.MethodType;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.module.SimpleModule;

/** Reads one more form of a scalar, and leaves all others to Jackson. */
public final class ExtraForm extends DelegatingDeserializer {
  private final Function<JsonParser, @Nullable Object> tokenReader;

  private ExtraForm(
      ValueDeserializer<?> standard, Function<JsonParser, @Nullable Object> tokenReader) {
    super(standard);
    this.tokenReader = tokenReader;
  }

  /** {@code tokenReader} returns null if the current token does not have its form. */
  public static SimpleModule createModule(
      String moduleName, Class<?> type, Function<JsonParser, @Nullable Object> tokenReader) {
    return createModule(moduleName, type::isAssignableFrom, tokenReader);
  }

  public static SimpleModule createModule(
      String moduleName,
      Predicate<Class<?>> hasForm,
      Function<JsonParser, @Nullable Object> tokenReader) {
    var modifier =
        new ValueDeserializerModifier() {
          @Override
          public ValueDeserializer<?> modifyDeserializer(
              DeserializationConfig config,
              BeanDescription.Supplier description,
              ValueDeserializer<?> standard) {
            Class<?> boxedType =
                MethodType.methodType(description.getBeanClass()).wrap().returnType();
            return hasForm.test(boxedType) ? new ExtraForm(standard, tokenReader) : standard;
          }
        };
    return new SimpleModule(moduleName).setDeserializerModifier(modifier);
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
    return new ExtraForm(standard, tokenReader);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) {
    Object value = tokenReader.apply(parser);
    return value != null ? value : super.deserialize(parser, context);
  }
}
