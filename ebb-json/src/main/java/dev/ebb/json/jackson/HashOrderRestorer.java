package dev.ebb.json.jackson;

import dev.ebb.json.jackson.ContainerOrder.ParsedMap;
import dev.ebb.json.jackson.ContainerOrder.ParsedSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.ContainerDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;

/**
 * Converts a parsed set or map to the hash table that Jackson would have built, once its elements
 * show that its order is reproducible. Their declared type, such as an interface, may not tell.
 */
final class HashOrderRestorer extends ValueDeserializerModifier {
  /** Adds the elements singly, as Jackson does, since the capacity affects the order. */
  static Set<?> copyToHashSet(Set<?> set) {
    var copy = new HashSet<Object>();
    set.forEach(copy::add);
    return copy;
  }

  @Override
  public ValueDeserializer<?> modifyCollectionDeserializer(
      DeserializationConfig config,
      CollectionType type,
      BeanDescription.Supplier description,
      ValueDeserializer<?> standard) {
    return type.hasRawClass(ParsedSet.class) ? new Reader(standard) : standard;
  }

  @Override
  public ValueDeserializer<?> modifyMapDeserializer(
      DeserializationConfig config,
      MapType type,
      BeanDescription.Supplier description,
      ValueDeserializer<?> standard) {
    return type.hasRawClass(ParsedMap.class) ? new Reader(standard) : standard;
  }

  private static final class Reader extends DelegatingDeserializer {
    Reader(ValueDeserializer<?> standard) {
      super(standard);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Reader(standard);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      Object parsed = super.deserialize(parser, context);
      if (hasForwardReferences(context)) {
        return parsed;
      }
      // An empty container may yet get elements with identity hash codes.
      return switch (parsed) {
        case ParsedSet<?> set when !set.isEmpty() && ElementOrder.haveContentHashes(set) ->
            copyToHashSet(set);
        case ParsedMap<?, ?> map
            when !map.isEmpty() && ElementOrder.haveContentHashes(map.keySet()) ->
            copyMap(map);
        case null, default -> parsed;
      };
    }

    /** Jackson adds an element that is given by its object ID later, to the same container. */
    private boolean hasForwardReferences(DeserializationContext context) {
      return _delegatee instanceof ContainerDeserializerBase<?> container
          && container.getContentDeserializer() != null
          && container.getContentDeserializer().getObjectIdReader(context) != null;
    }

    private static Map<?, ?> copyMap(Map<?, ?> map) {
      var copy = new HashMap<Object, Object>();
      map.forEach(copy::put);
      return copy;
    }
  }
}
