package dev.ebb.json.compat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import dev.ebb.api.compat.DocumentOutline;
import dev.ebb.api.compat.DocumentOutline.Part;
import dev.ebb.json.jackson.Binding;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.PropertyWriter;
import tools.jackson.databind.util.ClassUtil;
import tools.jackson.databind.util.Converter;

/** Lists the parts of a type's JSON, under the names and in the order that a mapper writes. */
final class OutlineBuilder {
  /** A class may occur on exponentially many paths, so beyond this count each is listed once. */
  private static final int MAX_REPEATED_PARTS = 5000;

  private final ObjectMapper mapper;
  private final SerializationContext context;
  private final List<Part> parts = new ArrayList<>();
  private final Set<Class<?>> enclosingClasses = new HashSet<>();
  private final Set<Class<?>> listedClasses = new HashSet<>();

  private OutlineBuilder(ObjectMapper mapper) {
    this.mapper = mapper;
    context = mapper._serializationContext();
  }

  static List<Part> listParts(Class<?> type, ObjectMapper mapper) {
    var builder = new OutlineBuilder(mapper);
    try {
      builder.addValue(List.of(), mapper.constructType(type), "", List.of());
      return builder.parts;
    } catch (RuntimeException _) {
      // A type that is only read may have no valid serializer, and a custom type ID may need a
      // value.
      return List.of(new Part(List.of(), DocumentOutline.ANY, List.of()));
    }
  }

  private void addValue(List<String> path, JavaType type, String format, List<String> aliases) {
    var description = new StringBuilder();
    JavaType leaf = type;
    for (var visited = new HashSet<JavaType>();
        leaf.getContentType() != null && !leaf.hasRawClass(byte[].class) && visited.add(leaf);
        leaf = leaf.getContentType()) {
      description.append(
          leaf.isMapLikeType() ? "map of " : leaf.isReferenceType() ? "" : "list of ");
    }
    parts.add(new Part(path, description + describeLeaf(leaf) + format, aliases));
    addContent(path, leaf);
  }

  private String describeLeaf(JavaType type) {
    if (type.isEnumType()) {
      return "enum";
    }
    if (hasProperties(type)) {
      return "object";
    }
    return type.isPrimitive()
            || (ClassUtil.isJDKClass(type.getRawClass()) && !type.isJavaLangObject())
        ? MethodType.methodType(type.getRawClass()).unwrap().returnType().getSimpleName()
        : DocumentOutline.ANY;
  }

  private boolean hasProperties(JavaType type) {
    return !ClassUtil.isJDKClass(type.getRawClass())
        && Binding.isBeanSerializer(context.findValueSerializer(type));
  }

  private void addContent(List<String> path, JavaType type) {
    Class<?> rawClass = type.getRawClass();
    boolean isFirstUse = listedClasses.add(rawClass);
    if ((!isFirstUse && parts.size() > MAX_REPEATED_PARTS) || !enclosingClasses.add(rawClass)) {
      return;
    }
    if (rawClass.isEnum()) {
      for (Object constant : rawClass.getEnumConstants()) {
        addVariant(path, mapper.valueToTree(constant).toString().replace("\"", ""));
      }
    } else if (hasProperties(type)) {
      TypeSerializer typeIds = context.findTypeSerializer(type);
      if (typeIds == null) {
        addProperties(path, context.findValueSerializer(type));
      } else {
        addSubtypes(path, type, typeIds);
      }
    }
    enclosingClasses.remove(rawClass);
  }

  private void addSubtypes(List<String> path, JavaType type, TypeSerializer typeIds) {
    for (NamedType named :
        context
            .getConfig()
            .getSubtypeResolver()
            .collectAndResolveSubtypesByClass(
                context.getConfig(), context.introspectClassAnnotations(type))) {
      JavaType subtype = context.constructType(named.getType());
      if (subtype.isConcrete() && typeIds.getTypeIdResolver() != null) {
        String id = typeIds.getTypeIdResolver().idFromValueAndType(context, null, named.getType());
        addProperties(
            addVariant(path, id == null ? named.getType().getSimpleName() : id),
            context.findValueSerializer(subtype));
      }
    }
  }

  private List<String> addVariant(List<String> parentPath, String name) {
    List<String> path = appendName(parentPath, name);
    parts.add(new Part(path, DocumentOutline.VARIANT, List.of()));
    return path;
  }

  private void addProperties(List<String> path, ValueSerializer<?> serializer) {
    serializer.properties().forEachRemaining(property -> addProperty(path, property));
  }

  private void addProperty(List<String> parentPath, PropertyWriter property) {
    if (property instanceof BeanPropertyWriter writer && writer.isUnwrapping()) {
      addContent(parentPath, property.getType());
      return;
    }
    JsonAlias alias = property.getAnnotation(JsonAlias.class);
    JsonFormat format = property.getAnnotation(JsonFormat.class);
    addValue(
        appendName(parentPath, property.getName()),
        hasCustomReader(property.getAnnotation(JsonDeserialize.class))
            ? context.constructType(Object.class)
            : property.getType(),
        format == null || format.pattern().isEmpty() ? "" : " as '" + format.pattern() + "'",
        alias == null ? List.of() : List.of(alias.value()));
  }

  private static boolean hasCustomReader(@Nullable JsonDeserialize annotation) {
    return annotation != null
        && (annotation.using() != ValueDeserializer.None.class
            || annotation.converter() != Converter.None.class);
  }

  private static List<String> appendName(List<String> path, String name) {
    return Stream.concat(path.stream(), Stream.of(name)).toList();
  }
}
