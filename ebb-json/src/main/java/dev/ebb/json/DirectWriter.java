package dev.ebb.json;

import static java.lang.invoke.MethodType.methodType;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ser.PropertyWriter;
import tools.jackson.databind.ser.bean.BeanSerializerBase;

/**
 * Writes plain records straight to bytes. Jackson defines the properties, their order and the
 * result: this class gives the same bytes, or nothing.
 */
final class DirectWriter {
  private static final int INITIAL_CAPACITY = 192;

  private interface ValueWriter {
    /** Returns false if Jackson must write the document. */
    boolean tryWrite(Object value, Encoder json) throws Throwable;
  }

  /** {@code prefix} is the name, with the separators around it. */
  private record Property(Bytes prefix, MethodHandle getter, ValueWriter writer) {}

  private static final class UnsupportedTypeException extends ReflectiveOperationException {}

  private final ValueWriter root;

  private DirectWriter(ValueWriter root) {
    this.root = root;
  }

  /**
   * Returns nothing if only Jackson can write {@code type}. {@code mapper} has default settings.
   */
  static Optional<DirectWriter> findWriter(Class<?> type, ObjectMapper mapper) {
    try {
      return Optional.of(
          new DirectWriter(deriveWriter(mapper.constructType(type), mapper, Set.of())));
    } catch (ReflectiveOperationException | JacksonException _) {
      return Optional.empty();
    }
  }

  /** Returns null if Jackson must write {@code value}, or report what is wrong with it. */
  byte @Nullable [] tryWrite(@Nullable Object value) {
    var json = new Encoder(INITIAL_CAPACITY);
    try {
      return tryWriteNullable(root, value, json) ? json.toByteArray() : null;
    } catch (Error e) {
      throw e;
    } catch (Throwable _) {
      return null;
    }
  }

  private static ValueWriter deriveWriter(
      JavaType declared, ObjectMapper mapper, Set<Class<?>> enclosingTypes)
      throws ReflectiveOperationException {
    Class<?> type = methodType(declared.getRawClass()).wrap().returnType();
    if (type == String.class) {
      return (value, json) -> tryWriteString((String) value, json);
    }
    if (type == Integer.class) {
      return (value, json) -> writeInteger((Integer) value, json);
    }
    if (type == Long.class) {
      return (value, json) -> writeInteger((Long) value, json);
    }
    if (type == Double.class) {
      return (value, json) ->
          Double.isFinite((Double) value) && json.tryWriteAscii(value.toString());
    }
    if (type == Boolean.class) {
      return (value, json) -> json.tryWriteAscii(((Boolean) value).toString());
    }
    if (type.isEnum() && DirectReaders.isPlainEnum(type)) {
      return (value, json) -> tryWriteString(((Enum<?>) type.cast(value)).name(), json);
    }
    if (type == List.class) {
      ValueWriter elementWriter = deriveWriter(declared.getContentType(), mapper, enclosingTypes);
      return (value, json) -> tryWriteList((List<?>) value, elementWriter, json);
    }
    List<Property> properties = listProperties(type, mapper, enclosingTypes);
    return (value, json) -> tryWriteObject(value, properties, json);
  }

  private static List<Property> listProperties(
      Class<?> type, ObjectMapper mapper, Set<Class<?>> enclosingTypes)
      throws ReflectiveOperationException {
    var types = new HashSet<>(enclosingTypes);
    if (!(type.isRecord()
        && !Iterable.class.isAssignableFrom(type)
        && DirectReaders.isPlain(type)
        && types.add(type)
        && mapper._serializationContext().findTypedValueSerializer(type, true)
            instanceof BeanSerializerBase serializer
        && serializer.properties().hasNext())) {
      throw new UnsupportedTypeException();
    }
    var properties = new ArrayList<Property>();
    for (PropertyWriter property : (Iterable<PropertyWriter>) serializer::properties) {
      var prefix = new Encoder();
      prefix.writeByte(properties.isEmpty() ? '{' : ',');
      if (!(property.getMember().getMember() instanceof Method getter
          && getter.trySetAccessible()
          && tryWriteString(property.getName(), prefix))) {
        throw new UnsupportedTypeException();
      }
      prefix.writeByte(':');
      properties.add(
          new Property(
              prefix.asBytes(),
              MethodHandles.lookup()
                  .unreflect(getter)
                  .asType(methodType(Object.class, Object.class)),
              deriveWriter(property.getType(), mapper, types)));
    }
    return List.copyOf(properties);
  }

  private static boolean tryWriteObject(Object value, List<Property> properties, Encoder json)
      throws Throwable {
    for (Property property : properties) {
      json.writeRaw(property.prefix.array(), 0, property.prefix.length());
      if (!tryWriteNullable(property.writer, (Object) property.getter.invokeExact(value), json)) {
        return false;
      }
    }
    json.writeByte('}');
    return true;
  }

  private static boolean tryWriteList(List<?> elements, ValueWriter elementWriter, Encoder json)
      throws Throwable {
    int separator = '[';
    for (Object element : elements) {
      json.writeByte(separator);
      separator = ',';
      if (!tryWriteNullable(elementWriter, element, json)) {
        return false;
      }
    }
    return json.tryWriteAscii(separator == '[' ? "[]" : "]");
  }

  private static boolean tryWriteNullable(ValueWriter writer, @Nullable Object value, Encoder json)
      throws Throwable {
    return value == null ? json.tryWriteAscii("null") : writer.tryWrite(value, json);
  }

  private static boolean writeInteger(long value, Encoder json) {
    KeyType.LONG.textWriter().accept(value, json);
    return true;
  }

  /** Leaves escapes and surrogates to Jackson. */
  private static boolean tryWriteString(String text, Encoder json) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' '
          || character == '"'
          || character == '\\'
          || Character.isSurrogate(character)) {
        return false;
      }
    }
    Bytes utf8 = Bytes.encodeUtf8(text);
    json.writeByte('"');
    json.writeRaw(utf8.array(), 0, utf8.length());
    json.writeByte('"');
    return true;
  }
}
