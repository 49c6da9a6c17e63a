package dev.ebb.runtime.schema.compat;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Schema.Document;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sets fields of the {@link Document}s within a value to 0, false or null. It works on the decoded
 * records, since only a document's format understands its bytes.
 */
public final class DocumentReset {
  /** By the names of all fields of the document. */
  private final Map<Set<String>, Set<String>> resetNamesByDocument = new HashMap<>();

  public void addField(Document document, String name) {
    resetNamesByDocument
        .computeIfAbsent(document.fieldTypes().keySet(), _ -> new HashSet<>())
        .add(name);
  }

  @SuppressWarnings("unchecked") // A copy has the type that the codecs declare.
  public <T extends @Nullable Object> T resetFields(T value) {
    return resetNamesByDocument.isEmpty() || value == null ? value : (T) copyValue(value);
  }

  private Object copyValue(Object value) {
    return switch (value) {
      case List<?> list -> list.stream().map(this::resetFields).toList();
      case Map<?, ?> map -> {
        var copy = new LinkedHashMap<Object, Object>(map);
        copy.replaceAll((_, element) -> resetFields(element));
        yield copy;
      }
      case Record record -> copyRecord(record);
      default -> value;
    };
  }

  private Object copyRecord(Record record) {
    RecordComponent[] fields = record.getClass().getRecordComponents();
    Set<String> resetNames =
        resetNamesByDocument.get(
            Arrays.stream(fields).map(RecordComponent::getName).collect(Collectors.toSet()));
    try {
      @Nullable Object[] values = new Object[fields.length];
      for (int index = 0; index < fields.length; index++) {
        Method accessor = fields[index].getAccessor();
        accessor.setAccessible(true);
        values[index] = accessor.invoke(record);
        if (resetNames == null) {
          values[index] = this.<@Nullable Object>resetFields(values[index]);
        } else if (resetNames.contains(accessor.getName())) {
          values[index] = Array.get(Array.newInstance(accessor.getReturnType(), 1), 0);
        }
      }
      Constructor<?> constructor =
          record
              .getClass()
              .getDeclaredConstructor(
                  Arrays.stream(fields).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new DecodingException(
          "cannot reset the fields of "
              + record.getClass().getName()
              + ": "
              + Objects.requireNonNullElse(e.getCause(), e));
    }
  }
}
