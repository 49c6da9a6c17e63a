package dev.ebb.json.compat;

import dev.ebb.api.codec.StaleFields;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.module.SimpleModule;

/** Makes Jackson skip {@link StaleFields}, at any depth. */
final class StaleFieldFilter extends ValueDeserializerModifier {
  private final transient StaleFields staleFields;

  private StaleFieldFilter(StaleFields staleFields) {
    this.staleFields = staleFields;
  }

  static ObjectMapper addFilter(ObjectMapper mapper, StaleFields staleFields) {
    return mapper
        .rebuild()
        .addModule(
            new SimpleModule(StaleFieldFilter.class.getName())
                .setDeserializerModifier(new StaleFieldFilter(staleFields)))
        .build();
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config,
      BeanDescription.Supplier bean,
      BeanDeserializerBuilder builder) {
    for (BeanPropertyDefinition property : bean.get().findProperties()) {
      // The engine knows the names in the source code, and not those of a naming strategy.
      String name = property.isExplicitlyNamed() ? property.getName() : property.getInternalName();
      if (staleFields.containsField(bean.getBeanClass().getName(), name)) {
        builder.removeProperty(property.getFullName());
        builder.addIgnorable(property.getName());
      }
    }
    return builder;
  }
}
