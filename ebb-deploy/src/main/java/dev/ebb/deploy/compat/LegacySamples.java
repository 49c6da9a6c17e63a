package dev.ebb.deploy.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.graph.ProbeTimeout;
import dev.ebb.runtime.graph.StoredCodecs;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.Datum;
import dev.ebb.runtime.schema.DatumReader;
import dev.ebb.runtime.schema.ProbeValues;
import dev.ebb.runtime.schema.ResolvedSchema;
import dev.ebb.runtime.schema.SampleEncoder;
import dev.ebb.runtime.schema.SchemaConversion;
import dev.ebb.runtime.schema.compat.OutlineComparison;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generated values in the {@link LegacyForm}. Jackson reads such a value with the latest class, so
 * a change that means nothing to the binary codec, such as a field's visibility, can lose it.
 */
public final class LegacySamples {
  private static final int SAMPLE_COUNT = 16;

  /** A sample, and the binary encoding of what one version reads from it. */
  private record Reading(byte[] legacy, byte[] binary) {}

  private record Readings(Schema schema, List<Reading> readings) {
    /** A class may reject all samples, or all of one subtype. */
    boolean isIncomplete() {
      return readings.isEmpty()
          || (readings.size() < SAMPLE_COUNT
              && schema.streamParts().anyMatch(Schema.UnionOf.class::isInstance));
    }
  }

  /** What one version has stored for a subject. */
  private record Written(List<byte[]> samples, JsonBinding binding) {}

  /** Null if the writer cannot be loaded, so that it may have stored anything. */
  private final @Nullable Map<String, Written> writtenBySubject;

  /**
   * Writes samples with the classes of {@code writer}, unless that is null. Call it outside the
   * legacy form.
   */
  public LegacySamples(@Nullable Topology writer) {
    if (writer == null) {
      writtenBySubject = null;
      return;
    }
    var written = new HashMap<String, Written>();
    selectJsonCodecs(new StoredCodecs(writer.graph()).getValueCodecs())
        .forEach(
            (subject, codec) ->
                written.put(
                    subject,
                    new Written(
                        probeCodec(() -> writeSamples(codec)).orElse(List.of()),
                        JsonBinding.describeCodec(codec))));
    writtenBySubject = written;
  }

  /** Returns a check that the next version reads from the legacy form what {@code current} does. */
  public Function<Topology, List<Change>> createCheck(Topology current) {
    var codecs = new StoredCodecs(current.graph());
    var valueChecks = new HashMap<String, Predicate<Codec<?>>>();
    selectJsonCodecs(codecs.getValueCodecs())
        .forEach((subject, codec) -> valueChecks.put(subject, createLossCheck(subject, codec)));
    var keyBindings = new HashMap<String, JsonBinding>();
    if (!current.layout().hasLegacyForm(current.getVersion())) {
      selectJsonCodecs(codecs.getKeyCodecs())
          .forEach((subject, codec) -> keyBindings.put(subject, JsonBinding.describeCodec(codec)));
    }
    return next -> listChanges(new StoredCodecs(next.graph()), valueChecks, keyBindings);
  }

  private static List<Change> listChanges(
      StoredCodecs next,
      Map<String, Predicate<Codec<?>>> valueChecks,
      Map<String, JsonBinding> keyBindings) {
    var changes = new ArrayList<Change>();
    selectJsonCodecs(next.getValueCodecs())
        .forEach(
            (subject, codec) -> {
              if (valueChecks.getOrDefault(subject, _ -> false).test(codec)) {
                changes.add(
                    new Change(
                        Change.Severity.LOSSY,
                        subject
                            + ": Jackson may no longer read all of the JSON values that an earlier"
                            + " release has stored; keep their aliases, annotations, creators and"
                            + " accessors"));
              }
            });
    selectJsonCodecs(next.getKeyCodecs())
        .forEach(
            (subject, codec) -> {
              JsonBinding binding = keyBindings.get(subject);
              if (binding != null
                  && binding.hasOtherAnnotations(JsonBinding.describeCodec(codec))) {
                changes.add(
                    new Change(
                        Change.Severity.REKEYING,
                        subject
                            + " has other Jackson annotations, and a key that the JSON of an"
                            + " earlier release has altered finds its state only through them"));
              }
            });
    return changes;
  }

  /** Where the samples give no evidence, the declarations must show that nothing is lost. */
  private Predicate<Codec<?>> createLossCheck(String subject, Codec<?> codec) {
    Written written = writtenBySubject == null ? null : writtenBySubject.get(subject);
    if (written == null && writtenBySubject != null) {
      return _ -> false;
    }
    // The writer has no samples if the binary codec refuses its classes.
    Optional<Readings> readings =
        probeCodec(
            () ->
                readSamples(
                    codec,
                    written == null || written.samples.isEmpty()
                        ? writeSamples(codec)
                        : written.samples));
    boolean hasWriterSamples = written != null && !written.samples.isEmpty();
    JsonBinding binding = JsonBinding.describeCodec(codec);
    return next -> {
      Optional<Boolean> losesSamples =
          readings.flatMap(each -> probeCodec(() -> losesValues(next, each)));
      boolean hasEvidence =
          hasWriterSamples && losesSamples.isPresent() && !readings.orElseThrow().isIncomplete();
      return losesSamples.orElse(false)
          || (!hasEvidence
              && binding.mayLoseValues(
                  JsonBinding.describeCodec(next), written == null ? null : written.binding));
    };
  }

  private static <T> Optional<T> probeCodec(Supplier<@Nullable T> probe) {
    return ProbeTimeout.callWithTimeout(() -> UserCode.tryCall(probe));
  }

  private static Map<String, Codec<?>> selectJsonCodecs(Map<String, Codec<?>> codecs) {
    codecs
        .values()
        .removeIf(codec -> !LegacyForm.call(() -> OutlineComparison.hasOutline(codec.getSchema())));
    return codecs;
  }

  private static <T> List<byte[]> writeSamples(Codec<T> codec) {
    return generateValues(codec, SAMPLE_COUNT, /* probeValues= */ null)
        .flatMap(
            value ->
                UserCode.tryCall(() -> LegacyForm.call(() -> codec.toByteArray(value))).stream())
        .toList();
  }

  /** Returns up to {@code count} values in which every field of the binary form varies. */
  static <T> Stream<T> generateValues(
      Codec<T> codec, int count, @Nullable ProbeValues probeValues) {
    return IntStream.range(0, count)
        .mapToObj(index -> SampleEncoder.encodeSample(codec.getSchema(), index, probeValues))
        .flatMap(Optional::stream)
        .flatMap(sample -> UserCode.tryCall(() -> codec.decode(new Decoder(sample))).stream());
  }

  private static Readings readSamples(Codec<?> codec, List<byte[]> samples) {
    return new Readings(
        codec.getSchema(),
        samples.stream()
            .flatMap(
                sample ->
                    UserCode.tryCall(() -> new Reading(sample, convertSample(codec, sample)))
                        .stream())
            .toList());
  }

  private static <T> byte[] convertSample(Codec<T> codec, byte[] legacy) {
    return codec.toByteArray(LegacyForm.call(() -> codec.fromByteArray(legacy)));
  }

  /**
   * Ignores the leaves that no sample changes, since the forms default an added field differently.
   */
  private static <T> boolean losesValues(Codec<T> codec, Readings previous) {
    Function<Decoder, T> conversion = SchemaConversion.createReader(previous.schema, codec);
    var schema = new ResolvedSchema(codec.getSchema());
    var valuesByPath = new HashMap<String, Set<Object>>();
    var differingPaths = new HashSet<String>();
    for (Reading reading : previous.readings) {
      byte[] expected =
          UserCode.tryCall(
                  () ->
                      codec.toByteArray(conversion.apply(new Decoder(Bytes.wrap(reading.binary)))))
              .orElse(null);
      if (expected == null) {
        continue; // The comparison of the schemas reports that.
      }
      byte[] actual = UserCode.tryCall(() -> convertSample(codec, reading.legacy)).orElse(null);
      if (actual == null) {
        return true;
      }
      Map<String, Object> actualLeaves = listLeaves(schema, actual);
      listLeaves(schema, expected)
          .forEach(
              (path, value) -> {
                valuesByPath.computeIfAbsent(path, _ -> new HashSet<>()).add(value);
                if (!value.equals(actualLeaves.get(path))) {
                  differingPaths.add(path);
                }
              });
    }
    return valuesByPath.entrySet().stream()
        .anyMatch(entry -> entry.getValue().size() > 1 && differingPaths.contains(entry.getKey()));
  }

  private static Map<String, Object> listLeaves(ResolvedSchema schema, byte[] value) {
    var leaves = new HashMap<String, Object>();
    addLeaves(
        DatumReader.readDatum(schema, new Decoder(Bytes.wrap(value))), "", leaves, new HashSet<>());
    return leaves;
  }

  private static void addLeaves(
      Datum datum, String path, Map<String, Object> leaves, Set<Datum.Instance> enclosing) {
    switch (datum) {
      case Datum.Leaf(Object value) -> leaves.put(path, value);
      case Datum.Sequence(List<Datum> parts) -> {
        for (int index = 0; index < parts.size(); index++) {
          addLeaves(parts.get(index), path + "/" + index, leaves, enclosing);
        }
      }
      case Datum.Variant(int tag, Datum value) -> {
        leaves.put(path, tag);
        addLeaves(value, path + "/" + tag, leaves, enclosing);
      }
      case Datum.Instance instance -> {
        if (enclosing.add(instance)) {
          addLeaves(instance.getContent(), path, leaves, enclosing);
          enclosing.remove(instance);
        }
      }
    }
  }
}
