package dev.ebb.json.compat;

import java.util.List;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.bean.UnwrappingBeanPropertyWriter;
import tools.jackson.databind.util.NameTransformer;

/**
 * Applies the prefix and suffix of a {@code @JsonUnwrapped} to the unwrapped values within it.
 * Jackson reads those names, but does not write them if the inner value has a final class.
 */
final class NestedUnwrapping extends ValueSerializerModifier {
  private final transient Runnable onRename;

  private NestedUnwrapping(Runnable onRename) {
    this.onRename = onRename;
  }

  /** {@code onRename} runs when a serializer is created whose names may differ from Jackson's. */
  static JacksonModule createModule(Runnable onRename) {
    return new SimpleModule(NestedUnwrapping.class.getName())
        .setSerializerModifier(new NestedUnwrapping(onRename));
  }

  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config,
      BeanDescription.Supplier description,
      List<BeanPropertyWriter> writers) {
    writers.replaceAll(
        writer ->
            writer.getClass() == UnwrappingBeanPropertyWriter.class
                ? replaceWriter((UnwrappingBeanPropertyWriter) writer, config)
                : writer);
    return writers;
  }

  private BeanPropertyWriter replaceWriter(
      UnwrappingBeanPropertyWriter standard, SerializationConfig config) {
    NameTransformer transformer =
        config
            .getAnnotationIntrospector()
            .findUnwrappingNameTransformer(config, standard.getMember());
    return transformer == null
        ? standard
        : new RenamingWriter(standard, transformer, new SerializedString(standard.getName()));
  }

  private final class RenamingWriter extends UnwrappingBeanPropertyWriter {
    RenamingWriter(
        UnwrappingBeanPropertyWriter base, NameTransformer transformer, SerializedString name) {
      super(base, transformer, name);
    }

    @Override
    protected UnwrappingBeanPropertyWriter _new(
        NameTransformer transformer, SerializedString name) {
      return new RenamingWriter(this, transformer, name);
    }

    @Override
    public UnwrappingBeanPropertyWriter rename(NameTransformer transformer) {
      var renamed = (RenamingWriter) super.rename(transformer);
      if (_serializer != null) {
        onRename.run();
        renamed._serializer = _serializer.unwrappingSerializer(transformer);
      }
      return renamed;
    }
  }
}
