package dev.ebb.deploy.compat;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.graph.ProbeTimeout;
import dev.ebb.runtime.graph.StageStates;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.operator.UserCode;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.Datum;
import dev.ebb.runtime.schema.DatumReader;
import dev.ebb.runtime.schema.ResolvedSchema;
import dev.ebb.runtime.schema.SampleEncoder;
import dev.ebb.runtime.schema.SchemaConversion;
import dev.ebb.runtime.schema.compat.OutlineComparison;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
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

  private record Readings(Schema schema, List<Reading> readings) {}

  private final Map<String, List<byte[]>> samplesBySubject = new HashMap<>();

  /** Writes samples with the classes of {@code writer}. Call it outside the legacy form. */
  public LegacySamples(Topology writer) {
    listCodecs(writer)
        .forEach(
            (subject, codec) ->
                samplesBySubject.put(
                    subject, probeCodec(() -> writeSamples(codec)).orElse(List.of())));
  }

  /** Returns a check that the next version reads from the samples what {@code current} does. */
  public Function<Topology, List<Change>> createCheck(Topology current) {
    var readingsBySubject = new HashMap<String, Readings>();
    listCodecs(current)
        .forEach(
            (subject, codec) -> {
              List<byte[]> samples = samplesBySubject.get(subject);
              if (samples != null) {
                // The writer has no samples if the binary codec refuses its classes.
                probeCodec(
                        () -> readSamples(codec, samples.isEmpty() ? writeSamples(codec) : samples))
                    .ifPresent(readings -> readingsBySubject.put(subject, readings));
              }
            });
    return next -> {
      var changes = new ArrayList<Change>();
      listCodecs(next)
          .forEach(
              (subject, codec) -> {
                Readings readings = readingsBySubject.get(subject);
                if (readings != null
                    && probeCodec(() -> losesValues(codec, readings)).orElse(false)) {
                  changes.add(
                      new Change(
                          Change.Severity.LOSSY,
                          subject
                              + ": Jackson no longer reads all of the JSON values that an earlier"
                              + " release has stored; keep their aliases, annotations, creators and"
                              + " accessors"));
                }
              });
      return changes;
    };
  }

  private static <T> Optional<T> probeCodec(Supplier<@Nullable T> probe) {
    return ProbeTimeout.callWithTimeout(() -> UserCode.tryCall(probe));
  }

  private static Map<String, Codec<?>> listCodecs(Topology topology) {
    var codecs = new LinkedHashMap<String, Codec<?>>();
    var stageStates = new StageStates(topology.graph());
    for (Stage stage : topology.graph().getStages()) {
      BinaryOperator<String> subjects =
          (kind, name) ->
              Layout.StateDescriptor.formatName(kind, name) + " of stage '" + stage.name() + "'";
      if (stage.operation() instanceof Stage.Combine) {
        codecs.put(subjects.apply("buffer", "groups"), stage.inputs().getFirst().codec());
      }
      for (Object descriptor : stageStates.listDescriptors(stage)) {
        switch (descriptor) {
          case ValueState.Descriptor<?> value ->
              codecs.putIfAbsent(subjects.apply("value", value.name()), value.codec());
          case ListState.Descriptor<?> list ->
              codecs.putIfAbsent(subjects.apply("list", list.name()), list.codec());
          case MapState.Descriptor<?, ?> map ->
              codecs.putIfAbsent(subjects.apply("map", map.name()), map.valueCodec());
          default -> {}
        }
      }
    }
    topology
        .graph()
        .listHandoffEdges()
        .forEach(
            edge -> codecs.put("the handoff from " + edge.getOutputName(), edge.input().codec()));
    codecs
        .values()
        .removeIf(codec -> !LegacyForm.call(() -> OutlineComparison.hasOutline(codec.getSchema())));
    return codecs;
  }

  private static <T> List<byte[]> writeSamples(Codec<T> codec) {
    return generateValues(codec, SAMPLE_COUNT)
        .flatMap(
            value ->
                UserCode.tryCall(() -> LegacyForm.call(() -> codec.toByteArray(value))).stream())
        .toList();
  }

  /** Returns up to {@code count} values in which every field of the binary form varies. */
  static <T> Stream<T> generateValues(Codec<T> codec, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> SampleEncoder.encodeSample(codec.getSchema(), index))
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
