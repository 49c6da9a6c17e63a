package dev.ebb.deploy;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.KeyEncoding;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.runtime.graph.CodeReader;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.ProbeTimeout;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.KeyCodecs;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.ProbeValues;
import dev.ebb.runtime.schema.SampleEncoder;
import dev.ebb.runtime.schema.SchemaConversion;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Applies the key selectors of two versions to many generated records. Unlike recent inputs, they
 * also reach the branches that are rare.
 */
final class SelectorComparison {
  private static final int PROBE_COUNT = 5000;
  private static final Duration TIMEOUT_PER_LINK = Duration.ofSeconds(2);

  private record Key(String text, Bytes encoding) {}

  private record Probes(Schema schema, Map<Bytes, Key> keysByRecord) {}

  private final Map<Integer, Probes> probesByLink = new HashMap<>();

  /** Records the keys of {@code previous}, whose classes need not stay loadable. */
  SelectorComparison(Topology previous, ProbeValues values) {
    for (Edge edge : listKeyedEdges(previous)) {
      ProbeTimeout.callWithTimeout(() -> Optional.of(createProbes(edge, values)))
          .ifPresent(probes -> probesByLink.put(previous.getLinkIndex(edge), probes));
    }
  }

  /**
   * Returns the items of {@code parameters}, and the constants in the packages that use the API.
   */
  static Set<Object> listConstants(Path jar, Map<String, String> parameters) throws IOException {
    var constants = new LinkedHashSet<Object>();
    parameters.values().forEach(value -> Collections.addAll(constants, value.split(",", -1)));
    try (var archive = new ZipFile(jar.toFile())) {
      Map<String, List<ZipEntry>> entriesByPackage =
          archive.stream()
              .filter(entry -> entry.getName().endsWith(".class"))
              .collect(
                  Collectors.groupingBy(
                      entry -> entry.getName().substring(0, entry.getName().lastIndexOf('/') + 1)));
      for (List<ZipEntry> entries : entriesByPackage.values()) {
        var types = new ArrayList<ClassModel>();
        try {
          for (ZipEntry entry : entries) {
            types.add(ClassFile.of().parse(archive.getInputStream(entry).readAllBytes()));
          }
          if (types.stream().anyMatch(CodeReader::usesApi)) {
            types.stream()
                .flatMap(type -> type.methods().stream())
                .flatMap(method -> method.code().stream())
                .flatMap(CodeModel::elementStream)
                .filter(ConstantInstruction.class::isInstance)
                .forEach(element -> constants.add(((ConstantInstruction) element).constantValue()));
          }
        } catch (IllegalArgumentException _) {
          // The pipeline cannot load these classes either, such as those for a later JDK.
        }
      }
    }
    return constants;
  }

  List<Change> listChanges(Topology next) {
    var changes = new ArrayList<Change>();
    for (Edge edge : listKeyedEdges(next)) {
      Probes probes = probesByLink.get(next.getLinkIndex(edge));
      if (probes != null) {
        ProbeTimeout.callWithTimeout(() -> findChange(edge, probes)).ifPresent(changes::add);
      }
    }
    return changes;
  }

  private static Probes createProbes(Edge edge, ProbeValues values) {
    Codec<Object> codec = edge.input().codec();
    var probes = new Probes(codec.getSchema(), new LinkedHashMap<>());
    long deadlineNanos = System.nanoTime() + TIMEOUT_PER_LINK.toNanos();
    for (int index = 0; index < PROBE_COUNT && System.nanoTime() - deadlineNanos < 0; index++) {
      SampleEncoder.encodeSample(probes.schema, index, values)
          .ifPresent(
              record ->
                  selectKey(edge, codec::decode, record)
                      .ifPresent(key -> probes.keysByRecord.put(record, key)));
    }
    return probes;
  }

  private static Optional<Change> findChange(Edge edge, Probes probes) {
    Function<Decoder, Object> reader =
        SchemaConversion.createReader(probes.schema, edge.input().codec());
    return probes.keysByRecord.entrySet().stream()
        .flatMap(
            probe ->
                selectKey(edge, reader, probe.getKey())
                    .filter(
                        key ->
                            !key.equals(probe.getValue())
                                && !isRewrittenTo(edge, probe.getValue(), key))
                    .map(
                        key ->
                            LayoutComparison.describeKeyChange(
                                edge.getOutputName(), probe.getValue().text, key.text))
                    .stream())
        .findFirst();
  }

  /** The successor of a version with the legacy form encodes each stored key again. */
  private static boolean isRewrittenTo(Edge edge, Key stored, Key next) {
    Codec<Object> codec = KeyCodecs.toCanonical(Objects.requireNonNull(edge.getKeyType()).codec());
    return LegacyForm.isActive()
        && KeyCodecs.mayUseFormat(codec)
        && stored.text.equals(next.text)
        && next.encoding.equals(
            KeyCodecs.tryEncodeKey(codec, () -> codec.decode(new Decoder(stored.encoding))));
  }

  private static List<Edge> listKeyedEdges(Topology topology) {
    return topology.graph().listHandoffEdges().stream()
        .filter(edge -> edge.input().keySelector() != null)
        .toList();
  }

  private static Optional<Key> selectKey(
      Edge edge, Function<Decoder, Object> reader, Bytes record) {
    KeyType<Object> keyType = Objects.requireNonNull(edge.getKeyType());
    try {
      Object key =
          Objects.requireNonNull(edge.input().keySelector())
              .apply(reader.apply(new Decoder(record)));
      var encoding = new Encoder();
      KeyEncoding.encodeKey(keyType.codec(), key, encoding);
      return Optional.of(new Key(keyType.formatKey(key), encoding.asBytes()));
    } catch (RuntimeException | Error _) {
      return Optional.empty(); // A correct pipeline may reject a generated record.
    }
  }
}
