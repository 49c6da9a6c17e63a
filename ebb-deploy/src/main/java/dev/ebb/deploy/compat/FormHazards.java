package dev.ebb.deploy.compat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.DocumentOutline;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.deploy.ClassScanner;
import dev.ebb.runtime.graph.ProbeTimeout;
import dev.ebb.runtime.graph.StoredCodecs;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.KeyCodecs;
import dev.ebb.runtime.operator.UserCode;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.ProbeValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Finds the code whose meaning changes with the end of the {@link LegacyForm}. */
final class FormHazards {
  private static final int SAMPLE_COUNT = 64;

  /** These also have null, zero and empty fields. */
  private static final int PROBE_COUNT = 1000;

  private FormHazards() {}

  static List<Change> listChanges(Topology topology, byte[] jar) throws IOException {
    var subjectsByKeyCodec = new LinkedHashMap<Codec<?>, String>();
    new StoredCodecs(topology.graph())
        .getKeyCodecs()
        .forEach((subject, codec) -> subjectsByKeyCodec.putIfAbsent(codec, subject));
    subjectsByKeyCodec
        .keySet()
        .removeIf(codec -> !LegacyForm.call(() -> KeyCodecs.mayUseFormat(codec)));
    var changes = new ArrayList<Change>();
    subjectsByKeyCodec.forEach(
        (codec, subject) -> {
          if (ProbeTimeout.callWithTimeout(() -> Optional.of(hasLossyLegacyForm(codec)))
              .orElse(true)) {
            changes.add(
                new Change(
                    Change.Severity.REKEYING,
                    subject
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
                            + " may call a JSON format's toByteArray, fromByteArray, encode or"
                            + " decode, whose bytes change; check that no key or message depends on"
                            + " them")));
    return changes;
  }

  /**
   * A task finds the entries of any real key that JSON has altered. But a field that JSON always
   * omits would leave distinct keys with one state, and a key that is read as one with other JSON
   * would pass its state to that key.
   */
  private static <K> boolean hasLossyLegacyForm(Codec<K> declared) {
    Codec<K> codec = KeyCodecs.toCanonical(declared);
    Predicate<K> isAltered =
        key -> isAltered(codec, key, () -> LegacyForm.call(() -> copyKey(declared, key)));
    return hasIterableField(codec)
        || LegacySamples.generateValues(codec, SAMPLE_COUNT, /* probeValues= */ null)
            .anyMatch(isAltered)
        || LegacySamples.generateValues(codec, PROBE_COUNT, new ProbeValues(Set.of()))
            .anyMatch(
                key ->
                    isAltered.test(key) && LegacyForm.call(() -> isReadAsOtherJson(declared, key)));
  }

  private static <K> boolean isReadAsOtherJson(Codec<K> codec, K key) {
    return UserCode.tryCall(() -> copyKey(codec, key))
        .filter(copy -> isAltered(KeyCodecs.toCanonical(codec), key, () -> copy))
        .isPresent();
  }

  private static <K> boolean isAltered(Codec<K> codec, K key, Supplier<K> copy) {
    return !Objects.equals(
        KeyCodecs.tryEncodeKey(codec, () -> key), KeyCodecs.tryEncodeKey(codec, copy));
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
