package dev.ebb.runtime.graph;

import dev.ebb.api.InvalidPipelineException;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.RefusedFields;
import dev.ebb.api.codec.UnsupportedTypeException;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.StateDescriptor;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.schema.KeyCodecCheck;
import dev.ebb.runtime.schema.OrderedEncoding;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Refuses a new pipeline version whose codecs would lose a field, or split a key's state. */
public final class CodecValidator {
  private CodecValidator() {}

  /** Throws an {@link InvalidPipelineException} that names the stage and the field. */
  public static void validateStages(List<Stage> stages) {
    if (LegacyForm.isActive()) {
      return; // That form has no such rules.
    }
    for (Stage stage : stages) {
      String subject = (stage.isTopic() ? "topic '" : "stage '") + stage.name() + "'";
      stage.inputs().forEach(input -> validateCodec("the input of " + subject, input.codec()));
      if (stage.keyType() != null) {
        validateKey("the key of " + subject, stage.keyType().codec());
      }
      switch (stage.operation()) {
        case Stage.KeyedProcess(var function) -> validateStates(function, subject);
        case Stage.AsyncMap async -> validateCodec("the result of " + subject, async.codec());
        case Stage.Lookup lookup ->
            validateCodec("the table of " + subject, lookup.updates().codec());
        default -> {}
      }
    }
  }

  private static void validateStates(Object function, String stage) {
    DeclaredStates states = DeclaredStates.of(function);
    Optional<String> creatingMethod = states.findCreatingMethod();
    if (creatingMethod.isPresent()) {
      throw new InvalidPipelineException(
          "%s creates a state descriptor during its calls, in %s; %s"
              .formatted(stage, creatingMethod.get(), StateCheck.REMEDY));
    }
    states.listDescriptors().forEach(state -> validateState(state, stage));
  }

  private static void validateState(StateDescriptor descriptor, String stage) {
    UnaryOperator<String> subjects = name -> "state '" + name + "' of " + stage;
    switch (descriptor) {
      case ValueState.Descriptor<?> value -> {
        validateCodec(subjects.apply(value.name()), value.codec());
        requireSupport(subjects.apply(value.name()), () -> encodeDefault(value));
      }
      case ListState.Descriptor<?> list -> validateCodec(subjects.apply(list.name()), list.codec());
      case MapState.Descriptor<?, ?> map -> {
        validateKey("the key of " + subjects.apply(map.name()), map.keyCodec());
        validateCodec(subjects.apply(map.name()), map.valueCodec());
      }
      case SortedMapState.Descriptor<?, ?> map -> {
        requireSupport(
            subjects.apply(map.name()), () -> OrderedEncoding.of(map.keyCodec().getSchema()));
        validateCodec(subjects.apply(map.name()), map.valueCodec());
      }
      case BlobState.Descriptor<?> blobs ->
          validateKey("the key of " + subjects.apply(blobs.name()), blobs.nameCodec());
    }
  }

  /** A default value shows what no declaration does, such as a comparator. */
  private static <V> void encodeDefault(ValueState.Descriptor<V> descriptor) {
    try {
      descriptor.codec().encode(descriptor.defaultValue(), new Encoder());
    } catch (UnsupportedTypeException e) {
      throw e;
    } catch (RuntimeException | AssertionError _) {
      // A default is never stored, so it may have a null that its codec rejects.
    }
  }

  private static void validateKey(String subject, Codec<?> codec) {
    validateCodec(subject, codec);
    Optional<String> problem = ProbeTimeout.callWithTimeout(() -> KeyCodecCheck.findProblem(codec));
    if (problem.isPresent()) {
      throw new InvalidPipelineException(subject + ": " + problem.get());
    }
  }

  private static void validateCodec(String subject, Codec<?> codec) {
    requireSupport(subject, () -> RefusedFields.checkCodec(codec));
  }

  private static void requireSupport(String subject, Runnable codecUse) {
    try {
      codecUse.run();
    } catch (UnsupportedTypeException e) {
      throw new InvalidPipelineException(subject + ": " + e.getMessage());
    }
  }
}
