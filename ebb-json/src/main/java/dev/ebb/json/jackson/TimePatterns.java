package dev.ebb.json.jackson;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;

/**
 * Reconciles a time's {@link JsonFormat} pattern with the settings by which {@link ExactValues}
 * keeps offsets and zones. A message follows the pattern. A stored {@link ZonedDateTime} is exact.
 */
public final class TimePatterns {
  private static final Pattern ZONE_FIELD =
      Pattern.compile("(?:'[^']*+'|[^'VvzOXxZ])*+[VvzOXxZ].*");

  private TimePatterns() {}

  /** Returns the module for messages or for stored values, given the pipeline's own mapper. */
  public static JacksonModule createModule(boolean isStored, ObjectMapper mapper) {
    SerializationConfig mapperConfig = mapper.serializationConfig();
    boolean usesMapperZone =
        mapperConfig.hasExplicitTimeZone()
            && mapperConfig.isEnabled(DateTimeFeature.WRITE_DATES_WITH_CONTEXT_TIME_ZONE);
    var module = new SimpleModule(TimePatterns.class.getName());
    module.setSerializerModifier(
        new ValueSerializerModifier() {
          @Override
          public ValueSerializer<?> modifySerializer(
              SerializationConfig config,
              BeanDescription.Supplier description,
              ValueSerializer<?> standard) {
            Class<?> type = description.getBeanClass();
            boolean hasOffset = type == ZonedDateTime.class || type == OffsetDateTime.class;
            return type == Instant.class || (hasOffset && !isStored)
                ? new Writer(standard, type, usesMapperZone)
                : standard;
          }
        });
    if (isStored) {
      module.setDeserializerModifier(
          new ValueDeserializerModifier() {
            @Override
            public ValueDeserializer<?> modifyDeserializer(
                DeserializationConfig config,
                BeanDescription.Supplier description,
                ValueDeserializer<?> standard) {
              return description.getBeanClass() == ZonedDateTime.class
                  ? new ZonedReader(standard)
                  : standard;
            }
          });
    }
    return module;
  }

  private static final class Writer extends SerializerDecorator {
    private final Class<?> type;
    private final boolean usesMapperZone;

    Writer(ValueSerializer<?> standard, Class<?> type, boolean usesMapperZone) {
      super(standard);
      this.type = type;
      this.usesMapperZone = usesMapperZone;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new Writer(standard, type, usesMapperZone);
    }

    @Override
    public ValueSerializer<?> createContextual(
        SerializationContext context, @Nullable BeanProperty property) {
      JsonFormat.Value declared = findFormatOverrides(context, property, type);
      if (!declared.hasPattern()) {
        return context.handleSecondaryContextualization(_delegatee, property);
      }
      JsonFormat.Value format = adjustFormat(declared, context);
      return context.handleSecondaryContextualization(
          _delegatee,
          new BeanProperty.Bogus() {
            @Override
            public JsonFormat.Value findPropertyFormat(MapperConfig<?> config, Class<?> baseType) {
              return format;
            }
          });
    }

    private JsonFormat.Value adjustFormat(JsonFormat.Value format, SerializationContext context) {
      boolean needsZone =
          usesMapperZone
              && !format.hasTimeZone()
              && (type == Instant.class || !ZONE_FIELD.matcher(format.getPattern()).matches());
      JsonFormat.Value zoned = needsZone ? format.withTimeZone(context.getTimeZone()) : format;
      return zoned.getFeature(JsonFormat.Feature.WRITE_DATES_WITH_ZONE_ID) == null
          ? zoned.withoutFeature(JsonFormat.Feature.WRITE_DATES_WITH_ZONE_ID)
          : zoned;
    }
  }

  /** Reads the pattern, in which release 0.1.0 stored the time, and else the ISO form. */
  private static final class ZonedReader extends DelegatingDeserializer {
    ZonedReader(ValueDeserializer<?> standard) {
      super(standard);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new ZonedReader(standard);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      try {
        return super.deserialize(parser, context);
      } catch (JacksonException patternFailure) {
        try {
          return ZonedDateTime.parse(parser.getValueAsString(""));
        } catch (DateTimeParseException _) {
          throw patternFailure;
        }
      }
    }
  }
}
