package dev.ebb.json.compat;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.GeneratorSettings;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.cfg.SerializationContexts;
import tools.jackson.databind.cfg.SerializerFactoryConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.ser.BeanSerializerFactory;
import tools.jackson.databind.ser.SerializationContextExt;
import tools.jackson.databind.ser.SerializerCache;
import tools.jackson.databind.ser.SerializerFactory;

/** Wraps a mapper's serializers. Jackson's modifiers miss those that annotations select. */
final class SerializerWrapping {
  @FunctionalInterface
  interface Wrapper {
    /** {@code type} is null if {@code standard} may get values of any type. */
    ValueSerializer<Object> wrapSerializer(
        ValueSerializer<Object> standard, @Nullable JavaType type);
  }

  private SerializerWrapping() {}

  static void register(MapperBuilder<?, ?> builder, Wrapper wrapper) {
    builder
        .serializerFactory(new Factory(new SerializerFactoryConfig(), wrapper))
        .serializationContexts(new Contexts(null, null, null, wrapper));
  }

  private static final class Factory extends BeanSerializerFactory {
    private final transient Wrapper wrapper;

    Factory(SerializerFactoryConfig config, Wrapper wrapper) {
      super(config);
      this.wrapper = wrapper;
    }

    @Override
    public SerializerFactory withConfig(SerializerFactoryConfig config) {
      return new Factory(config, wrapper);
    }

    @Override
    public ValueSerializer<Object> createSerializer(
        SerializationContext context,
        JavaType type,
        BeanDescription.Supplier description,
        JsonFormat.Value overrides) {
      return wrapper.wrapSerializer(
          super.createSerializer(context, type, description, overrides), type);
    }
  }

  private static final class Contexts extends SerializationContexts {
    private final transient Wrapper wrapper;

    Contexts(
        @Nullable TokenStreamFactory streams,
        @Nullable SerializerFactory serializers,
        @Nullable SerializerCache cache,
        Wrapper wrapper) {
      super(streams, serializers, cache);
      this.wrapper = wrapper;
    }

    @Override
    protected SerializationContexts forMapper(
        Object mapper,
        TokenStreamFactory streams,
        SerializerFactory serializers,
        SerializerCache cache) {
      return new Contexts(streams, serializers, cache, wrapper);
    }

    @Override
    public SerializationContextExt createContext(
        SerializationConfig config, GeneratorSettings settings) {
      return new SerializationContextExt(
          _streamFactory, config, settings, _serializerFactory, _cache) {
        @Override
        public @Nullable ValueSerializer<Object> serializerInstance(
            Annotated member, Object definition) {
          ValueSerializer<Object> standard = super.serializerInstance(member, definition);
          return standard == null ? null : wrapper.wrapSerializer(standard, null);
        }
      };
    }
  }
}
