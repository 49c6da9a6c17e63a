package dev.ebb.json.jackson;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.NopAnnotationIntrospector;
import tools.jackson.databind.module.SimpleDeserializers;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.util.TokenBuffer;

/**
 * A sealed interface of records, which the field {@code tagName} tells apart. Jackson's own reader
 * would take an unknown tag for {@code untaggedType}.
 */
public record Union(Class<?> type, String tagName, @Nullable Class<?> untaggedType) {
  public Union {
    if (!type.isSealed()
        || !Arrays.stream(type.getPermittedSubclasses()).allMatch(Class::isRecord)) {
      throw new IllegalArgumentException(type.getName() + " is not a sealed interface of records");
    }
    if (untaggedType == type) {
      throw new IllegalArgumentException("untaggedType must be a record, but is " + type.getName());
    }
    List<String> tags = listTags(type);
    if (tags.stream().distinct().count() < tags.size()) {
      throw new IllegalArgumentException(
          type.getName() + " has a duplicate among its tags " + tags);
    }
    if (Arrays.stream(type.getPermittedSubclasses())
        .flatMap(subtype -> Arrays.stream(subtype.getRecordComponents()))
        .anyMatch(component -> component.getName().equals(tagName))) {
      throw new IllegalArgumentException(
          "tagName '" + tagName + "' is also a component of a subtype of " + type.getName());
    }
  }

  public static String getTag(Class<?> subtype) {
    return PropertyNamingStrategies.SNAKE_CASE.nameForField(null, null, subtype.getSimpleName());
  }

  public JacksonModule toModule() {
    var tagWriter =
        new NopAnnotationIntrospector() {
          @Override
          public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
              MapperConfig<?> config, Annotated annotated) {
            return config instanceof SerializationConfig && annotated.getRawType() == type
                ? JsonTypeInfo.Value.construct(
                    JsonTypeInfo.Id.NAME,
                    JsonTypeInfo.As.PROPERTY,
                    tagName,
                    null,
                    false,
                    null,
                    null)
                : null;
          }

          @Override
          public @Nullable String findTypeName(MapperConfig<?> config, AnnotatedClass annotated) {
            return type.isAssignableFrom(annotated.getRawType())
                ? getTag(annotated.getRawType())
                : null;
          }
        };
    return new SimpleModule(Union.class.getName()) {
      @Override
      public void setupModule(SetupContext context) {
        super.setupModule(context);
        context.insertAnnotationIntrospector(tagWriter);
      }
    }.setDeserializers(new SimpleDeserializers(Map.of(type, new Reader())));
  }

  private static List<String> listTags(Class<?> type) {
    return Arrays.stream(type.getPermittedSubclasses()).map(Union::getTag).toList();
  }

  /** Buffers the object, as its tag may come last. Of a repeated field, the last value counts. */
  public final class Reader extends ValueDeserializer<Object> {
    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      if (!parser.isExpectedStartObjectToken()) {
        return context.reportInputMismatch(type, "the value is not a JSON object");
      }
      var values = new LinkedHashMap<String, TokenBuffer>();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        values.put(name, context.bufferAsCopyOfValue(parser));
      }
      TokenBuffer tag = values.remove(tagName);
      Class<?> subtype = tag == null ? untaggedType : findSubtype(tag.asParser().nextStringValue());
      if (subtype == null) {
        return context.reportInputMismatch(
            type, "field '%s' must be one of %s", tagName, listTags(type));
      }
      TokenBuffer object = context.bufferForInputBuffering(parser);
      object.writeStartObject();
      values.forEach(
          (name, value) -> {
            object.writeName(name);
            object.append(value);
          });
      object.writeEndObject();
      return context.readValue(object.asParserOnFirstToken(context), subtype);
    }

    private @Nullable Class<?> findSubtype(@Nullable String tag) {
      int index = listTags(type).indexOf(tag);
      return index < 0 ? null : type.getPermittedSubclasses()[index];
    }
  }
}
