package dev.ebb.json.jackson;

import dev.ebb.api.codec.Bytes;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.jdk.JDKKeySerializers;
import tools.jackson.databind.ser.std.StdScalarSerializer;

/**
 * Writes and reads a class as Jackson does a {@code byte[]}, unless the pipeline's mapper has a
 * form for it. As a bean, a {@link Bytes} shows its whole array, which holds other records too.
 *
 * @param readsBean whether its properties describe a value, which topics may then have as an object
 */
public record BinaryForm<T>(
    Class<T> type, Function<T, byte[]> encoder, Function<byte[], T> decoder, boolean readsBean) {

  public static List<JacksonModule> createModules() {
    return List.of(
        new SimpleModule(BytesKeyReader.class.getName())
            .addKeyDeserializer(Bytes.class, new BytesKeyReader()),
        new BinaryForm<>(Bytes.class, Bytes::toByteArray, Bytes::wrap, /* readsBean= */ true)
            .createModule(),
        new BinaryForm<>(BitSet.class, BitSet::toByteArray, BitSet::valueOf, /* readsBean= */ false)
            .createModule());
  }

  private JacksonModule createModule() {
    return new SimpleModule(BinaryForm.class.getName() + "." + type.getSimpleName())
        .setSerializerModifier(new WriterModifier<>(this))
        .setDeserializerModifier(new ReaderModifier(this));
  }

  private static final class WriterModifier<T> extends ValueSerializerModifier {
    private final BinaryForm<T> form;

    WriterModifier(BinaryForm<T> form) {
      this.form = form;
    }

    @Override
    public ValueSerializer<?> modifySerializer(
        SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> standard) {
      if (bean.getBeanClass() != form.type || !Binding.isBeanSerializer(standard)) {
        return standard;
      }
      return new StdScalarSerializer<T>(form.type) {
        @Override
        public void serialize(T value, JsonGenerator generator, SerializationContext context) {
          byte[] bytes = form.encoder.apply(value);
          generator.writeBinary(config.getBase64Variant(), bytes, 0, bytes.length);
        }
      };
    }

    @Override
    public ValueSerializer<?> modifyKeySerializer(
        SerializationConfig config,
        JavaType keyType,
        BeanDescription.Supplier bean,
        ValueSerializer<?> standard) {
      // The default is toString, which gives all Bytes of one length the same name.
      if (!keyType.hasRawClass(Bytes.class)
          || form.type != Bytes.class
          || !(standard instanceof JDKKeySerializers.Default)) {
        return standard;
      }
      return new ValueSerializer<T>() {
        @Override
        public void serialize(T key, JsonGenerator generator, SerializationContext context) {
          generator.writeName(config.getBase64Variant().encode(form.encoder.apply(key)));
        }
      };
    }
  }

  private static final class ReaderModifier extends ValueDeserializerModifier {
    private final BinaryForm<?> form;

    ReaderModifier(BinaryForm<?> form) {
      this.form = form;
    }

    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config,
        BeanDescription.Supplier bean,
        ValueDeserializer<?> standard) {
      return bean.getBeanClass() == form.type
              && standard instanceof BeanDeserializerBase
              && config.findMixInClassFor(form.type) == null
          ? new Reader(form, standard)
          : standard;
    }
  }

  private static final class BytesKeyReader extends KeyDeserializer {
    @Override
    public Object deserializeKey(String key, DeserializationContext context) {
      try {
        return Bytes.wrap(context.getBase64Variant().decode(key));
      } catch (IllegalArgumentException e) {
        return context.handleWeirdKey(Bytes.class, key, "%s", e.getMessage());
      }
    }
  }

  private static final class Reader extends DelegatingDeserializer {
    private final BinaryForm<?> form;

    Reader(BinaryForm<?> form, ValueDeserializer<?> standard) {
      super(standard);
      this.form = form;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Reader(form, standard);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      return form.readsBean && parser.isExpectedStartObjectToken()
          ? super.deserialize(parser, context)
          : form.decoder.apply(context.readValue(parser, byte[].class));
    }

    @Override
    public Object deserializeWithType(
        JsonParser parser, DeserializationContext context, TypeDeserializer types) {
      return types.deserializeTypedFromAny(parser, context);
    }
  }
}
