package dev.ebb.gateway.rpc;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.ebb.api.codec.Bytes;
import dev.ebb.runtime.call.UserCode;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.introspect.VirtualAnnotatedMember;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.VirtualBeanPropertyWriter;
import tools.jackson.databind.util.NameTransformer;
import tools.jackson.databind.util.SimpleBeanPropertyDefinition;

/** Writes a key's states as JSON for an operator, although their classes were not made for it. */
final class StateJson extends ValueSerializerModifier {
  /** Jackson's own type ids have the names "@type" and "@class". */
  private static final String SUBTYPE_PROPERTY = "@subtype";

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .addMixIn(Bytes.class, BytesMixIn.class)
          .addModule(new SimpleModule().setSerializerModifier(new StateJson()))
          .build();

  private StateJson() {}

  static String formatStates(Map<String, @Nullable Object> states) {
    return MAPPER.writeValueAsString(states);
  }

  @Override
  public ValueSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> standard) {
    return AvroSerializer.canSerialize(bean.getBeanClass()) ? new AvroSerializer() : standard;
  }

  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config,
      BeanDescription.Supplier bean,
      List<BeanPropertyWriter> standard) {
    Class<?> type = bean.getBeanClass();
    var writers = new ArrayList<BeanPropertyWriter>();
    if (streamSealedSupertypes(type).findAny().isPresent()) {
      writers.add(
          new SubtypeWriter(config, bean.getClassInfo(), config.constructType(String.class)));
    }
    for (BeanPropertyWriter writer : standard) {
      if (!type.isRecord() || isComponent(bean.get(), writer)) {
        writers.add(
            writer.isUnwrapping() ? qualifySubtypes(config, writer) : new GuardedWriter(writer));
      }
    }
    return writers;
  }

  /** A record's other getters show nothing that is stored, and may return such records forever. */
  private static boolean isComponent(BeanDescription bean, BeanPropertyWriter writer) {
    var names = new ArrayList<>(List.of(writer.getName(), writer.getMember().getName()));
    bean.findProperties().stream()
        .filter(property -> property.getName().equals(writer.getName()))
        .forEach(property -> names.add(property.getInternalName()));
    return Arrays.stream(bean.getBeanClass().getRecordComponents())
        .map(RecordComponent::getName)
        .anyMatch(names::contains);
  }

  /**
   * Prefixes the subtype of an unwrapped value with its property, since its parent may have one.
   */
  private static BeanPropertyWriter qualifySubtypes(
      SerializationConfig config, BeanPropertyWriter writer) {
    NameTransformer standard =
        config
            .getAnnotationIntrospector()
            .findUnwrappingNameTransformer(config, writer.getMember());
    return writer.unwrappingWriter(
        new NameTransformer() {
          @Override
          public String transform(String name) {
            return name.endsWith(SUBTYPE_PROPERTY)
                ? writer.getName() + '.' + name
                : standard.transform(name);
          }

          @Override
          public @Nullable String reverse(String transformed) {
            return standard.reverse(transformed);
          }
        });
  }

  /** Returns the simple name of {@code type}, or the full one if another subtype shares that. */
  private static String getSubtypeName(Class<?> type) {
    boolean isAmbiguous =
        streamSealedSupertypes(type)
            .flatMap(StateJson::streamSubtypes)
            .anyMatch(other -> other != type && other.getSimpleName().equals(type.getSimpleName()));
    return isAmbiguous ? type.getName() : type.getSimpleName();
  }

  private static Stream<Class<?>> streamSealedSupertypes(Class<?> type) {
    return Stream.<Class<?>>concat(
            Stream.ofNullable(type.getSuperclass()), Arrays.stream(type.getInterfaces()))
        .filter(Class::isSealed)
        .flatMap(parent -> Stream.concat(Stream.of(parent), streamSealedSupertypes(parent)));
  }

  private static Stream<Class<?>> streamSubtypes(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(StateJson::streamSubtypes)
        : Stream.of(type);
  }

  interface BytesMixIn {
    @JsonValue
    byte[] toByteArray();
  }

  private static final class SubtypeWriter extends VirtualBeanPropertyWriter {
    private final String subtypeName;

    SubtypeWriter(SerializationConfig config, AnnotatedClass type, JavaType stringType) {
      super(
          SimpleBeanPropertyDefinition.construct(
              config,
              new VirtualAnnotatedMember(type, type.getRawType(), SUBTYPE_PROPERTY, stringType)),
          type.getAnnotations(),
          stringType);
      subtypeName = getSubtypeName(type.getRawType());
    }

    private SubtypeWriter(SubtypeWriter original, PropertyName name) {
      super(original, name);
      subtypeName = original.subtypeName;
    }

    @Override
    protected BeanPropertyWriter _new(PropertyName name) {
      return new SubtypeWriter(this, name);
    }

    @Override
    protected Object value(Object bean, JsonGenerator generator, SerializationContext context) {
      return subtypeName;
    }

    @Override
    public VirtualBeanPropertyWriter withConfig(
        MapperConfig<?> config,
        AnnotatedClass type,
        BeanPropertyDefinition property,
        JavaType valueType) {
      return this;
    }
  }

  /** Writes the exception of a getter as its value. */
  private static final class GuardedWriter extends BeanPropertyWriter {
    GuardedWriter(BeanPropertyWriter standard) {
      super(standard);
    }

    private GuardedWriter(BeanPropertyWriter standard, PropertyName name) {
      super(standard, name);
    }

    @Override
    protected BeanPropertyWriter _new(PropertyName name) {
      return new GuardedWriter(this, name);
    }

    @Override
    public void serializeAsProperty(
        Object bean, JsonGenerator generator, SerializationContext context) throws Exception {
      try {
        var _ = get(bean);
      } catch (Exception | AssertionError e) {
        generator.writeStringProperty(getName(), "the getter threw " + UserCode.copyFailure(e));
        return;
      }
      super.serializeAsProperty(bean, generator, context);
    }
  }
}
