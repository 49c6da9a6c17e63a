package dev.ebb.gateway.rpc;

import dev.ebb.runtime.schema.LogicalTypes;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;

/**
 * Writes Avro's objects by their schemas, since their getters show buffers and the schemas
 * themselves. A pipeline bundles its own Avro, so all calls are reflective.
 */
final class AvroSerializer extends ValueSerializer<Object> {
  private enum Kind {
    RECORD("generic.IndexedRecord"),
    FIXED("generic.GenericFixed"),
    SYMBOL("generic.GenericEnumSymbol"),
    STRING("util.Utf8"),
    OTHER("");

    private final String typeName;

    Kind(String typeName) {
      this.typeName = "org.apache.avro." + typeName;
    }
  }

  private static final ClassValue<Kind> KINDS =
      new ClassValue<>() {
        @Override
        protected Kind computeValue(Class<?> type) {
          return Arrays.stream(Kind.values())
              .filter(kind -> hasSupertype(type, kind.typeName))
              .findFirst()
              .orElse(Kind.OTHER);
        }
      };

  static boolean canSerialize(Class<?> type) {
    return KINDS.get(type) != Kind.OTHER;
  }

  @Override
  public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
    context.writeValue(generator, renderObject(value));
  }

  private static Object renderObject(Object value) {
    return switch (KINDS.get(value.getClass())) {
      case RECORD -> renderRecord(value);
      case FIXED -> renderLogicalValue(callGetter(value, "getSchema"), callGetter(value, "bytes"));
      // A generated constant has a dollar sign after a reserved word.
      case SYMBOL -> value.toString().replace("$", "");
      case STRING -> value.toString();
      case OTHER -> value;
    };
  }

  private static Map<String, @Nullable Object> renderRecord(Object record) {
    var values = new LinkedHashMap<String, @Nullable Object>();
    for (Object field : (List<?>) callGetter(callGetter(record, "getSchema"), "getFields")) {
      Object value = callMethod(record, "get", int.class, callGetter(field, "pos"));
      values.put(
          (String) callGetter(field, "name"), renderValue(callGetter(field, "schema"), value));
    }
    return values;
  }

  private static @Nullable Object renderValue(Object schema, @Nullable Object value) {
    return switch (value) {
      case null -> null;
      case Collection<?> elements -> {
        Object elementSchema = callGetter(findBranch(schema, "ARRAY"), "getElementType");
        yield elements.stream().map(element -> renderValue(elementSchema, element)).toList();
      }
      case Map<?, ?> map -> {
        Object valueSchema = callGetter(findBranch(schema, "MAP"), "getValueType");
        var values = new LinkedHashMap<String, @Nullable Object>();
        map.forEach((key, each) -> values.put(String.valueOf(key), renderValue(valueSchema, each)));
        yield values;
      }
      case ByteBuffer buffer -> {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(buffer.position(), bytes);
        yield renderLogicalValue(findBranch(schema, "BYTES"), bytes);
      }
      case Integer _ -> renderLogicalValue(findBranch(schema, "INT"), value);
      case Long _ -> renderLogicalValue(findBranch(schema, "LONG"), value);
      default -> renderObject(value);
    };
  }

  private static Object renderLogicalValue(Object schema, Object raw) {
    Object name = callMethod(schema, "getProp", String.class, "logicalType");
    Object scale = callMethod(schema, "getObjectProp", String.class, "scale");
    String suffix = "decimal".equals(name) ? "-" + Objects.requireNonNullElse(scale, 0) : "";
    return LogicalTypes.renderValue(name + suffix, raw).orElse(raw);
  }

  private static Object findBranch(Object schema, String typeName) {
    if (callGetter(schema, "isUnion").equals(true)) {
      for (Object branch : (List<?>) callGetter(schema, "getTypes")) {
        if (callGetter(branch, "getType").toString().equals(typeName)) {
          return branch;
        }
      }
    }
    return schema;
  }

  private static boolean hasSupertype(Class<?> type, String name) {
    return type.getName().endsWith(name)
        || Stream.<Class<?>>concat(
                Stream.ofNullable(type.getSuperclass()), Arrays.stream(type.getInterfaces()))
            .anyMatch(parent -> hasSupertype(parent, name));
  }

  private static Object callGetter(Object target, String name) {
    return Objects.requireNonNull(callMethod(target, name, new Class<?>[0], new Object[0]));
  }

  private static @Nullable Object callMethod(
      Object target, String name, Class<?> parameterType, Object argument) {
    return callMethod(target, name, new Class<?>[] {parameterType}, new Object[] {argument});
  }

  private static @Nullable Object callMethod(
      Object target, String name, Class<?>[] parameterTypes, Object[] arguments) {
    try {
      Method method = target.getClass().getMethod(name, parameterTypes);
      method.setAccessible(true); // The classes of schemas are private.
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot call " + target.getClass().getName() + "." + name, e);
    }
  }
}
