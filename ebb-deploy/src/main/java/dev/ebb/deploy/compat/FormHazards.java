package dev.ebb.deploy.compat;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.DocumentOutline;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.MapState;
import dev.ebb.deploy.ClassScanner;
import dev.ebb.runtime.graph.ProbeTimeout;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.graph.StageStates;
import dev.ebb.runtime.keyed.KeyCodecs;
import dev.ebb.runtime.schema.Change;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/** Finds the code whose meaning changes with the end of the {@link LegacyForm}. */
final class FormHazards {
  private static final int SAMPLE_COUNT = 64;

  private FormHazards() {}

  static List<Change> listChanges(StageGraph graph, byte[] jar) throws IOException {
    var subjectsByKeyCodec = new LinkedHashMap<Codec<?>, String>();
    var stageStates = new StageStates(graph);
    for (Stage stage : graph.getStages()) {
      String subject = "stage '" + stage.name() + "'";
      if (stage.keyType() != null && stage.operation() instanceof Stage.KeyedProcess) {
        subjectsByKeyCodec.putIfAbsent(stage.keyType().codec(), subject);
      }
      for (Object descriptor : stageStates.listDescriptors(stage)) {
        if (descriptor instanceof MapState.Descriptor<?, ?> map) {
          subjectsByKeyCodec.putIfAbsent(
              map.keyCodec(), "state '" + map.name() + "' of " + subject);
        } else if (descriptor instanceof BlobState.Descriptor<?> blobs) {
          subjectsByKeyCodec.putIfAbsent(
              blobs.nameCodec(), "state '" + blobs.name() + "' of " + subject);
        }
      }
    }
    var changes = new ArrayList<Change>();
    subjectsByKeyCodec.forEach(
        (codec, subject) -> {
          if (ProbeTimeout.callWithTimeout(() -> Optional.of(hasLossyLegacyForm(codec)))
              .orElse(false)) {
            changes.add(
                new Change(
                    Change.Severity.REKEYING,
                    "the key of "
                        + subject
                        + " cannot be restored from the JSON in which earlier"
                        + " releases stored it, so it may not find its state; make the fields that"
                        + " JSON omits transient, truncate a time as its pattern does,"
                        + " and declare an Iterable as a Set or a List"));
          }
        });
    ByteArrayCalls.findCaller(ClassScanner.readClasses(jar))
        .ifPresent(
            className ->
                changes.add(
                    new Change(
                        Change.Severity.LOSSY,
                        "class "
                            + className
                            + " may call a JSON format's toByteArray or fromByteArray, whose bytes"
                            + " change; check that no key or message depends on them")));
    return changes;
  }

  private static <K> boolean hasLossyLegacyForm(Codec<K> declared) {
    if (!LegacyForm.call(() -> KeyCodecs.mayUseFormat(declared))) {
      return false;
    }
    Codec<K> codec = KeyCodecs.toCanonical(declared);
    return hasIterableField(codec)
        || LegacySamples.generateValues(codec, SAMPLE_COUNT)
            .anyMatch(
                key -> {
                  Supplier<K> restored = () -> LegacyForm.call(() -> copyKey(declared, key));
                  return !Objects.equals(
                      KeyCodecs.tryEncodeKey(codec, () -> key),
                      KeyCodecs.tryEncodeKey(codec, restored));
                });
  }

  /** JSON does not show whether such a field has held a list or a set. */
  private static boolean hasIterableField(Codec<?> codec) {
    return LegacyForm.call(codec::getSchema)
        .streamParts()
        .anyMatch(
            part ->
                part instanceof Schema.Document(DocumentOutline outline)
                    && outline.getParts().stream()
                        .anyMatch(field -> field.type().endsWith("Iterable")));
  }

  private static <K> K copyKey(Codec<K> codec, K key) {
    return codec.fromByteArray(KeyCodecs.toCanonical(codec).toByteArray(key));
  }
}
