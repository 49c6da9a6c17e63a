package dev.ebb.json;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.ClassHints;
import dev.ebb.api.codec.DecodingException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.POJONode;

/** Converts between JSON trees and the maps, lists and scalars that a derived codec stores. */
final class JsonNodes {
  static final ClassHints.Adapter ADAPTER =
      new ClassHints.Adapter(JsonNode.class, node -> toValue((JsonNode) node), JsonNodes::toNode);

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private JsonNodes() {}

  private static @Nullable Object toValue(JsonNode node) {
    return switch (node.getNodeType()) {
      case NULL -> null;
      case MISSING -> Optional.empty();
      case BOOLEAN -> node.booleanValue();
      case NUMBER -> node.numberValue();
      case STRING -> node.stringValue();
      case BINARY -> Bytes.wrap(node.binaryValue());
      case POJO -> new AtomicReference<>(((POJONode) node).getPojo());
      case ARRAY -> node.valueStream().map(JsonNodes::toValue).toList();
      case OBJECT -> {
        var fields = new LinkedHashMap<String, @Nullable Object>();
        node.forEachEntry((name, value) -> fields.put(name, toValue(value)));
        yield fields;
      }
    };
  }

  private static JsonNode toNode(@Nullable Object value) {
    return switch (value) {
      case null -> NODES.nullNode();
      case Optional<?> _ -> NODES.missingNode();
      case Boolean flag -> NODES.booleanNode(flag);
      case Short number -> NODES.numberNode(number);
      case Integer number -> NODES.numberNode(number);
      case Long number -> NODES.numberNode(number);
      case Float number -> NODES.numberNode(number);
      case Double number -> NODES.numberNode(number);
      case BigInteger number -> NODES.numberNode(number);
      case BigDecimal number -> NODES.numberNode(number);
      case String text -> NODES.stringNode(text);
      case Bytes bytes -> NODES.binaryNode(bytes.toByteArray());
      case AtomicReference<?> pojo -> NODES.pojoNode(pojo.get());
      case List<?> elements ->
          NODES.arrayNode().addAll(elements.stream().map(JsonNodes::toNode).toList());
      case Map<?, ?> fields -> {
        ObjectNode node = NODES.objectNode();
        fields.forEach((name, field) -> node.set((String) name, toNode(field)));
        yield node;
      }
      default -> throw new DecodingException("no JSON node is stored as " + value.getClass());
    };
  }
}
