package dev.ebb.json;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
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

  private BoundProperties() {}

  static BoundProperties findProperties(Class<?> type, ObjectMapper mapper) {
    var found = new BoundProperties();
    var module = new SimpleModule(BoundProperties.class.getName()).setDeserializerModifier(found);
    // A new reader builds the deserializers of all declared types.
    var _ = mapper.rebuild().addModule(module).build().readerFor(type);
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
}
