package dev.ebb.json.compat;

import dev.ebb.json.jackson.SerializerDecorator;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.Map;
import java.util.function.UnaryOperator;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.deser.jackson.JsonNodeDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.module.SimpleDeserializers;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.BinaryNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.NumericNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.POJONode;
import tools.jackson.databind.node.StringNode;
import tools.jackson.databind.ser.ValueSerializerModifier;

/**
 * Keeps the class of each leaf of a stored {@link JsonNode}. A leaf that JSON would read back as
 * another class is stored as a string: {@link #TAG_PREFIX}, its type, a colon and its value.
 */
final class ExactNodes {
  private static final String TAG_PREFIX = "\0node:";
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private ExactNodes() {}

  static JacksonModule createModule() {
    var serializerModifier =
        new ValueSerializerModifier() {
          @Override
          public ValueSerializer<?> modifySerializer(
              SerializationConfig config,
              BeanDescription.Supplier description,
              ValueSerializer<?> standard) {
            return description.getType().isTypeOrSubTypeOf(JsonNode.class)
                ? new Writer(standard)
                : standard;
          }
        };
    var deserializers =
        new SimpleDeserializers() {
          @Override
          public ValueDeserializer<?> findTreeNodeDeserializer(
              JavaType type, DeserializationConfig config, BeanDescription.Supplier description) {
            return new Reader(JsonNodeDeserializer.getDeserializer(type.getRawClass()));
          }
        };
    return new SimpleModule(ExactNodes.class.getName())
        .setSerializerModifier(serializerModifier)
        .setDeserializers(deserializers);
  }

  private static JsonNode encodeLeaf(JsonNode leaf) {
    return switch (leaf) {
      case StringNode text when text.stringValue().startsWith("\0") ->
          createTaggedNode("String", text.stringValue());
      case NumericNode number when TypeTags.needsTag(number.numberValue()) ->
          createTaggedNode(number.numberValue().getClass().getSimpleName(), number.numberValue());
      case BinaryNode binary ->
          createTaggedNode("Binary", Base64.getEncoder().encodeToString(binary.binaryValue()));
      case MissingNode _ -> createTaggedNode("Missing", "");
      case POJONode pojo ->
          throw new IllegalArgumentException(
              "cannot store the POJONode of "
                  + pojo.getPojo()
                  + "; convert the value with ObjectMapper.valueToTree");
      default -> leaf;
    };
  }

  private static JsonNode createTaggedNode(String typeName, Object value) {
    return NODES.stringNode(TAG_PREFIX + typeName + ':' + value);
  }

  private static JsonNode decodeLeaf(JsonNode leaf) {
    if (!(leaf instanceof StringNode) || !leaf.stringValue().startsWith(TAG_PREFIX)) {
      return leaf;
    }
    String tagged = leaf.stringValue().substring(TAG_PREFIX.length());
    int valueIndex = tagged.indexOf(':') + 1;
    String value = tagged.substring(valueIndex);
    return switch (tagged.substring(0, valueIndex)) {
      case "String:" -> NODES.stringNode(value);
      case "Short:" -> NODES.numberNode(Short.parseShort(value));
      case "Long:" -> NODES.numberNode(Long.parseLong(value));
      case "Float:" -> NODES.numberNode(Float.parseFloat(value));
      case "Double:" -> NODES.numberNode(Double.parseDouble(value));
      case "BigInteger:" -> NODES.numberNode(new BigInteger(value));
      case "BigDecimal:" -> NODES.numberNode(new BigDecimal(value));
      case "Binary:" -> NODES.binaryNode(Base64.getDecoder().decode(value));
      case "Missing:" -> NODES.missingNode();
      default -> leaf;
    };
  }

  /** Copies only the containers in which {@code converter} replaces a leaf. */
  @SuppressWarnings("ReferenceEquality") // Identity shows that a subtree is unchanged.
  private static JsonNode mapLeaves(JsonNode node, UnaryOperator<JsonNode> converter) {
    if (node instanceof ObjectNode object) {
      ObjectNode result = object;
      for (Map.Entry<String, JsonNode> property : object.properties()) {
        JsonNode child = mapLeaves(property.getValue(), converter);
        if (child != property.getValue()) {
          result = result == object ? object.objectNode().setAll(object) : result;
          result.set(property.getKey(), child);
        }
      }
      return result;
    }
    if (node instanceof ArrayNode array) {
      ArrayNode result = array;
      for (int index = 0; index < array.size(); index++) {
        JsonNode child = mapLeaves(array.get(index), converter);
        if (child != array.get(index)) {
          result = result == array ? array.arrayNode().addAll(array) : result;
          result.set(index, child);
        }
      }
      return result;
    }
    return converter.apply(node);
  }

  private static final class Writer extends SerializerDecorator {
    Writer(ValueSerializer<?> standard) {
      super(standard);
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new Writer(standard);
    }

    @Override
    public void serialize(Object node, JsonGenerator generator, SerializationContext context) {
      super.serialize(mapLeaves((JsonNode) node, ExactNodes::encodeLeaf), generator, context);
    }

    @Override
    public void serializeWithType(
        Object node,
        JsonGenerator generator,
        SerializationContext context,
        TypeSerializer typeSerializer) {
      super.serializeWithType(
          mapLeaves((JsonNode) node, ExactNodes::encodeLeaf), generator, context, typeSerializer);
    }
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
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      return mapLeaves((JsonNode) super.deserialize(parser, context), ExactNodes::decodeLeaf);
    }
  }
}
