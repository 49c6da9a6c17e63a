package dev.ebb.json.compat;

import dev.ebb.json.jackson.Union;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.AbstractDeserializer;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.module.SimpleModule;

/** The properties within a type that Jackson itself parses. A pipeline's code may parse others. */
final class BoundProperties extends ValueDeserializerModifier {
  private record Property(Class<?> beanClass, String name, JavaType type) {
    boolean matchesProperty(BeanProperty written) {
      return written.getMember() != null
          && written.getMember().getDeclaringClass().isAssignableFrom(beanClass)
          && written.getName().equals(name)
          && written.getType().toCanonical().equals(type.toCanonical());
    }
  }

  private final List<Property> properties = new ArrayList<>();
  private final List<Class<?>> rootTypes = new ArrayList<>();

  private BoundProperties() {}

  static BoundProperties findProperties(Class<?> type, ObjectMapper mapper) {
    var found = new BoundProperties();
    var module = new SimpleModule(BoundProperties.class.getName()).setDeserializerModifier(found);
    ObjectMapper observed = mapper.rebuild().addModule(module).build();
    found.addRootType(type);
    for (int index = 0; index < found.rootTypes.size(); index++) {
      // A new reader builds the deserializers of all declared types, but not of their subtypes.
      var _ = observed.readerFor(found.rootTypes.get(index));
    }
    return found;
  }

  boolean containsProperty(BeanProperty written) {
    return properties.stream().anyMatch(property -> property.matchesProperty(written));
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config,
      BeanDescription.Supplier bean,
      BeanDeserializerBuilder builder) {
    if (!builder.getValueInstantiator().canCreateUsingDelegate()
        && bean.get().findJsonValueAccessor() == null) {
      builder
          .getProperties()
          .forEachRemaining(
              each ->
                  properties.add(
                      new Property(bean.getBeanClass(), each.getName(), each.getType())));
    }
    return builder;
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    if (standard instanceof Union.Reader) {
      Arrays.stream(bean.getBeanClass().getPermittedSubclasses()).forEach(this::addRootType);
    } else if ((standard instanceof AbstractDeserializer
            || standard instanceof BeanDeserializerBase)
        && config.getAnnotationIntrospector().findPolymorphicTypeInfo(config, bean.getClassInfo())
            != null) {
      config
          .getSubtypeResolver()
          .collectAndResolveSubtypesByTypeId(config, bean.getClassInfo())
          .forEach(subtype -> addRootType(subtype.getType()));
    }
    return standard;
  }

  private void addRootType(Class<?> type) {
    if (!rootTypes.contains(type)) {
      rootTypes.add(type);
    }
  }
}
