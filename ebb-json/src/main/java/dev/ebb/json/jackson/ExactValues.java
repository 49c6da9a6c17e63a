package dev.ebb.json.jackson;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.StdConvertingSerializer;
import tools.jackson.databind.type.MapType;
import tools.jackson.databind.util.StdConverter;

/** Keeps what Jackson drops by default: offsets, zones, fractions of seconds and map entries. */
public final class ExactValues {
  private ExactValues() {}

  public static MapperBuilder<?, ?> configure(MapperBuilder<?, ?> builder) {
    return builder
        .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
        .disable(DateTimeFeature.WRITE_DATES_WITH_CONTEXT_TIME_ZONE)
        .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
        .addModule(
            new SimpleModule(DecimalKeyOrder.class.getName())
                .setSerializerModifier(new DecimalKeyOrder()));
  }

  /** Jackson sorts a map by the natural order of its keys, which merges 1.0 and 1.00. */
  private static final class DecimalKeyOrder extends ValueSerializerModifier {
    @Override
    public ValueSerializer<?> modifyMapSerializer(
        SerializationConfig config,
        MapType type,
        BeanDescription.Supplier description,
        ValueSerializer<?> serializer) {
      if (!type.getKeyType().hasRawClass(BigDecimal.class)
          || type.isTypeOrSubTypeOf(SortedMap.class)) {
        return serializer;
      }
      var sorter =
          new StdConverter<Object, Object>() {
            @Override
            public Object convert(Object map) {
              if (map instanceof SortedMap) {
                return map;
              }
              var sorted =
                  new TreeMap<BigDecimal, Object>(
                      Comparator.<BigDecimal>naturalOrder().thenComparingInt(BigDecimal::scale));
              ((Map<?, ?>) map).forEach((key, value) -> sorted.put((BigDecimal) key, value));
              return sorted;
            }
          };
      return new StdConvertingSerializer(sorter, type, serializer, null);
    }
  }
}
