package dev.ebb.json;

import static java.lang.invoke.MethodType.methodType;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.OptBoolean;
import dev.ebb.api.codec.Bytes;
import dev.ebb.json.jackson.Union;
import java.lang.annotation.Annotation;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives readers that fill plain records straight from the bytes, several times faster than
 * Jackson. Jackson defines the result: a direct reader returns the same value, or nothing. See
 * {@code journal/decisions/json-reader.md}.
 */
final class DirectReaders {
  private static final Map<Class<?>, ValueReader> SCALAR_READERS =
      Map.of(
          Boolean.class, JsonScanner::readBoolean,
          Integer.class, JsonScanner::readInt,
          Long.class, JsonScanner::readLong,
          Double.class, JsonScanner::readDouble,
          BigDecimal.class, JsonScanner::readDecimal,
          String.class, JsonScanner::readString,
          byte[].class, DirectReaders::readBase64);

  private static final class UnsupportedTypeException extends ReflectiveOperationException {}

  private final Set<Class<?>> enclosingTypes = new HashSet<>();
  private final @Nullable Union union;

  private DirectReaders(@Nullable Union union) {
    this.union = union;
  }

  /** Returns null if only Jackson can read {@code type}. */
  static @Nullable ValueReader findReader(Class<?> type, @Nullable Union union) {
    try {
      return new DirectReaders(union).deriveReader(type);
    } catch (ReflectiveOperationException _) {
      return null;
    }
  }

  /** Returns null if Jackson must read {@code json}, or report what is wrong with it. */
  static @Nullable Object tryRead(ValueReader reader, Bytes json) {
    var scanner = new JsonScanner(json);
    try {
      Object value = reader.readValue(scanner);
      return scanner.isAtEnd() ? value : null;
    } catch (RuntimeException _) {
      return null;
    }
  }

  private ValueReader deriveReader(Type type) throws ReflectiveOperationException {
    return switch (type) {
      case ParameterizedType list when list.getRawType().equals(List.class) -> {
        ValueReader elementReader = deriveReader(list.getActualTypeArguments()[0]);
        yield scanner -> readList(elementReader, scanner);
      }
      case Class<?> sealed when union != null && sealed == union.type() ->
          new AdaptiveReader(deriveUnionReader(union));
      case Class<?> record when record.isRecord() -> {
        var fields = new HashMap<String, Field>();
        RecordReader.Variant variant = deriveVariant(record, fields);
        yield new AdaptiveReader(
            new RecordReader(fields, fields.size(), null, Map.of(), variant, new MemberCache()));
      }
      case Class<?> enumType when enumType.isEnum() -> deriveEnumReader(enumType);
      case Class<?> scalar ->
          Optional.ofNullable(SCALAR_READERS.get(methodType(scalar).wrap().returnType()))
              .orElseThrow(UnsupportedTypeException::new);
      default -> throw new UnsupportedTypeException();
    };
  }

  private RecordReader deriveUnionReader(Union tagged) throws ReflectiveOperationException {
    var fields = new HashMap<String, Field>();
    Field tag = addField(tagged.tagName(), String.class, fields);
    var variants = new HashMap<String, RecordReader.Variant>();
    for (Class<?> subtype : tagged.type().getPermittedSubclasses()) {
      variants.put(Union.getTag(subtype), deriveVariant(subtype, fields));
    }
    Class<?> untagged = tagged.untaggedType();
    return new RecordReader(
        fields,
        fields.size(),
        tag,
        variants,
        untagged == null ? null : variants.get(Union.getTag(untagged)),
        new MemberCache());
  }

  /** Also adds the components of {@code type} to {@code fields}. */
  private RecordReader.Variant deriveVariant(Class<?> type, Map<String, Field> fields)
      throws ReflectiveOperationException {
    requireSupported(isPlain(type) && enclosingTypes.add(type));
    RecordComponent[] components = type.getRecordComponents();
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    var getters = new MethodHandle[components.length];
    var componentFields = new ArrayList<Field>();
    long componentMask = 0;
    long requiredMask = 0;
    for (int index = 0; index < components.length; index++) {
      RecordComponent component = components[index];
      String name = getName(component, component.getAccessor());
      requireSupported(name.equals(getName(component, constructor.getParameters()[index])));
      Field field = addField(name, component.getGenericType(), fields);
      getters[index] = FieldValues.createGetter(field, component.getType());
      componentFields.add(field);
      componentMask |= field.getMask();
      requiredMask |= component.getType().isPrimitive() ? field.getMask() : 0;
    }
    requireSupported(
        Long.bitCount(componentMask) == components.length && constructor.trySetAccessible());
    MethodHandle creator = MethodHandles.lookup().unreflectConstructor(constructor).asFixedArity();
    MethodHandle factory = MethodHandles.filterArguments(creator, 0, getters);
    return new RecordReader.Variant(
        creator,
        componentFields,
        MethodHandles.permuteArguments(
                factory, methodType(type, FieldValues.class), new int[getters.length])
            .asType(methodType(Object.class, FieldValues.class)),
        requiredMask);
  }

  private Field addField(String name, Type type, Map<String, Field> fields)
      throws ReflectiveOperationException {
    Field field = fields.get(name);
    if (field == null) {
      field = Field.create(fields.size(), type, deriveReader(type));
      fields.put(name, field);
    }
    requireSupported(field.type().equals(type) && fields.size() <= FieldValues.MAX_SLOT_COUNT);
    return field;
  }

  private static ValueReader deriveEnumReader(Class<?> type) throws UnsupportedTypeException {
    requireSupported(isPlainEnum(type));
    var constants = new HashMap<String, Object>();
    for (Object constant : type.getEnumConstants()) {
      constants.put(constant.toString(), constant);
    }
    return scanner -> {
      Object constant = constants.get(scanner.readString());
      scanner.require(constant != null);
      return constant;
    };
  }

  private static String getName(RecordComponent component, AnnotatedElement element) {
    JsonProperty property = element.getAnnotation(JsonProperty.class);
    return property == null || property.value().isEmpty() ? component.getName() : property.value();
  }

  /** Returns whether Jackson knows each constant of {@code type} by its name alone. */
  static boolean isPlainEnum(Class<?> type) {
    return type.getClassLoader() != null
        && listAnnotations(type).findAny().isEmpty()
        && Arrays.stream(type.getEnumConstants())
            .allMatch(constant -> constant.toString().equals(((Enum<?>) constant).name()));
  }

  /** Returns whether the annotations of {@code type} at most rename its components. */
  static boolean isPlain(Class<?> type) {
    return listAnnotations(type)
        .allMatch(
            annotation ->
                annotation instanceof JsonProperty property
                    && type.getDeclaredConstructors().length == 1
                    && !property.required()
                    && property.isRequired() == OptBoolean.DEFAULT
                    && property.access() == JsonProperty.Access.AUTO);
  }

  private static Stream<Annotation> listAnnotations(Class<?> type) {
    Stream<AnnotatedElement> elements =
        Stream.concat(
                Stream.<AnnotatedElement[]>of(
                    new AnnotatedElement[] {type},
                    type.getDeclaredFields(),
                    type.getDeclaredMethods(),
                    type.getDeclaredConstructors()),
                Arrays.stream(type.getDeclaredConstructors()).map(Constructor::getParameters))
            .flatMap(Arrays::stream);
    return Stream.concat(
        elements.map(AnnotatedElement::getAnnotations).flatMap(Arrays::stream),
        Arrays.stream(type.getInterfaces()).flatMap(DirectReaders::listAnnotations));
  }

  static List<@Nullable Object> readList(ValueReader elementReader, JsonScanner scanner) {
    var elements = new ArrayList<@Nullable Object>();
    scanner.require(scanner.tryConsume('['));
    if (!scanner.tryConsume(']')) {
      do {
        scanner.peekToken();
        elements.add(elementReader.readValue(scanner));
      } while (scanner.tryConsume(','));
      scanner.require(scanner.tryConsume(']'));
    }
    return elements;
  }

  private static byte[] readBase64(JsonScanner scanner) {
    String text = scanner.readString();
    scanner.require(text.length() % 4 == 0); // Jackson requires the padding.
    return Base64.getDecoder().decode(text);
  }

  private static void requireSupported(boolean condition) throws UnsupportedTypeException {
    if (!condition) {
      throw new UnsupportedTypeException();
    }
  }
}
