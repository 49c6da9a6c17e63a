package dev.ebb.json;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.ebb.api.codec.ClassHints;
import java.lang.reflect.Field;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.ser.PropertyWriter;

/** Takes names, aliases, subtypes and visibility from a mapper's view of the classes. */
final class JacksonHints implements ClassHints {
  private final ObjectMapper mapper;
  private final Map<Class<?>, List<BeanPropertyDefinition>> propertiesByClass =
      new ConcurrentHashMap<>();

  JacksonHints(ObjectMapper mapper) {
    this.mapper = mapper;
  }

  /** A field is known by its JSON name. A naming strategy may change, as it renames all fields. */
  @Override
  public FieldHint describeField(Class<?> owner, Field field) {
    Optional<BeanPropertyDefinition> property =
        field.isEnumConstant() ? Optional.empty() : findProperty(owner, field);
    String name = property.map(BeanPropertyDefinition::getName).orElse(field.getName());
    var aliases = new TreeSet<String>();
    if (property.filter(BeanPropertyDefinition::isExplicitlyNamed).isEmpty()) {
      aliases.add(field.getName());
    }
    JsonProperty renaming = field.getAnnotation(JsonProperty.class);
    if (renaming != null) {
      aliases.add(renaming.value());
    }
    property
        .map(BeanPropertyDefinition::getPrimaryMember)
        .map(member -> member.getAnnotation(JsonAlias.class))
        .or(() -> Optional.ofNullable(field.getAnnotation(JsonAlias.class)))
        .ifPresent(alias -> aliases.addAll(List.of(alias.value())));
    aliases.removeAll(List.of(name, ""));
    boolean isShown =
        field.isAnnotationPresent(JsonValue.class)
            || (property.isPresent() && isWrittenAsIs(owner, name));
    return new FieldHint(name, List.copyOf(aliases), /* isHidden= */ !isShown);
  }

  /** Jackson ignores the modifier if the field has accessors. */
  @Override
  public boolean storesTransientField(Class<?> owner, Field field) {
    return findProperty(owner, field)
        .filter(
            property ->
                property.hasGetter()
                    && (property.hasSetter() || property.hasConstructorParameter()))
        .isPresent();
  }

  @Override
  public List<Subtype> listSubtypes(Class<?> type) {
    SerializationContext context = mapper._serializationContext();
    SerializationConfig config = context.getConfig();
    AnnotatedClass annotated = context.introspectClassAnnotations(context.constructType(type));
    // A key stores its subtype's index, so the order is that of the annotation.
    List<NamedType> declared = config.getAnnotationIntrospector().findSubtypes(config, annotated);
    Stream<NamedType> all =
        config.getSubtypeResolver().collectAndResolveSubtypesByClass(config, annotated).stream()
            .sorted(Comparator.comparing(named -> named.getType().getName()));
    var namesBySubclass = new LinkedHashMap<Class<?>, Set<String>>();
    Stream.concat(Stream.ofNullable(declared).flatMap(List::stream), all)
        .filter(named -> named.getType() != type && type.isAssignableFrom(named.getType()))
        .forEach(
            named -> {
              Set<String> names =
                  namesBySubclass.computeIfAbsent(named.getType(), _ -> new TreeSet<>());
              if (named.hasName()) {
                names.add(named.getName());
              }
            });
    return namesBySubclass.entrySet().stream()
        .map(entry -> new Subtype(entry.getKey(), List.copyOf(entry.getValue())))
        .toList();
  }

  @Override
  public Optional<Adapter> findAdapter(Class<?> type) {
    return JsonNode.class.isAssignableFrom(type)
        ? Optional.of(JsonNodes.ADAPTER)
        : Optional.empty();
  }

  private Optional<BeanPropertyDefinition> findProperty(Class<?> owner, Field field) {
    return propertiesByClass.computeIfAbsent(owner, this::listProperties).stream()
        .filter(
            property ->
                property.hasField()
                    ? property.getField().getAnnotated().equals(field)
                    : property.getInternalName().equals(field.getName()))
        .findFirst();
  }

  private List<BeanPropertyDefinition> listProperties(Class<?> type) {
    SerializationContext context = mapper._serializationContext();
    try {
      return context.introspectBeanDescription(context.constructType(type)).findProperties();
    } catch (JacksonException | IllegalArgumentException _) {
      return List.of(); // The class of a hidden field need not be valid for Jackson.
    }
  }

  /** A custom serializer may mask its value. */
  private boolean isWrittenAsIs(Class<?> owner, String name) {
    try {
      Iterator<PropertyWriter> writers =
          mapper._serializationContext().findValueSerializer(owner).properties();
      while (writers.hasNext()) {
        PropertyWriter writer = writers.next();
        if (writer.getName().equals(name)) {
          JsonSerialize custom = writer.getAnnotation(JsonSerialize.class);
          return custom == null
              || Stream.of(
                      custom.using(),
                      custom.contentUsing(),
                      custom.keyUsing(),
                      custom.converter(),
                      custom.contentConverter())
                  .allMatch(type -> type.getName().startsWith("tools.jackson."));
        }
      }
      return false;
    } catch (JacksonException _) {
      return false;
    }
  }
}
