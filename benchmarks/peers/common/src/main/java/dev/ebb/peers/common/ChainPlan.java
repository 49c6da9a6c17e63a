package dev.ebb.peers.common;

import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A pipeline, cut into chains at each {@code keyBy}. A chain becomes one fused operator of the
 * engine. Chain 0 reads the input topic, and handoffs go only to higher chains.
 */
public final class ChainPlan {
  /** One input of the stage {@code target}. */
  record Edge(Stage target, Stage.Input input) {}

  private static final Map<Object, ChainPlan> PLANS_BY_OWNER = new ConcurrentHashMap<>();

  private final boolean cachesEncodedRecords;
  private final List<Stage> stages;
  private final List<Stage> heads = new ArrayList<>();

  private ChainPlan(Settings settings) {
    var pipeline = new Pipeline();
    findDefinition(settings.getString("pipeline"))
        .define(pipeline, new SettingParameters(settings.getSection("parameter.")));
    cachesEncodedRecords = settings.isEnabled("cache-encoded-records");
    stages = pipeline.getStages();
    heads.add(stages.getFirst());
    // Producers partition by truck, so the first keyBy needs no shuffle if the engine can skip it.
    stages.stream()
        .filter(stage -> stage.inputs().stream().anyMatch(input -> input.keySelector() != null))
        .skip(settings.isEnabled("co-partitioned") ? 1 : 0)
        .forEach(heads::add);
  }

  /**
   * Returns the same plan for equal owners, so that neither each operator nor a restart has to
   * index the fences. Stage functions are not thread-safe: one owner runs a chain on one thread at
   * a time.
   */
  public static ChainPlan getPlan(Settings settings, Object owner) {
    return PLANS_BY_OWNER.computeIfAbsent(owner, _ -> new ChainPlan(settings));
  }

  public String getInputTopic() {
    return stages.getFirst().name();
  }

  public int getChainCount() {
    return heads.size();
  }

  public String getChainName(int chain) {
    return heads.get(chain).name();
  }

  /** Returns the chains that {@code chain} sends handoffs to. */
  public List<Integer> getTargetChains(int chain) {
    return findReachedStages(heads.get(chain))
        .map(this::findChain)
        .filter(target -> target >= 0)
        .distinct()
        .toList();
  }

  public List<String> getOutputTopics(int chain) {
    return findReachedStages(heads.get(chain)).filter(Stage::isTopic).map(Stage::name).toList();
  }

  /** Returns a thread-safe codec, which uses the pipeline's own codecs for the records. */
  public Codec<Handoff> createHandoffCodec() {
    List<Codec<Object>> codecs =
        heads.stream().skip(1).map(head -> head.inputs().getFirst().codec()).toList();
    return new Codec<>() {
      @Override
      public void encode(Handoff handoff, Encoder encoder) {
        encoder.writeByte(handoff.chain());
        encoder.writeVarLong(handoff.key());
        codecs.get(handoff.chain() - 1).encode(handoff.record(), encoder);
      }

      @Override
      public Handoff decode(Decoder decoder) {
        int chain = decoder.readByte();
        return new Handoff(chain, decoder.readVarLong(), codecs.get(chain - 1).decode(decoder));
      }
    };
  }

  boolean cachesEncodedRecords() {
    return cachesEncodedRecords;
  }

  Stage getHead(int chain) {
    return heads.get(chain);
  }

  /** Returns the chain that starts with {@code stage}, or -1. */
  int findChain(Stage stage) {
    return heads.indexOf(stage);
  }

  List<Edge> getEdges(Stage upstream) {
    return stages.stream()
        .flatMap(stage -> stage.inputs().stream().map(input -> new Edge(stage, input)))
        .filter(edge -> edge.input().upstreamIndex() == upstream.index())
        .toList();
  }

  /** Returns the stages downstream of {@code stage}, up to and including the next heads. */
  private Stream<Stage> findReachedStages(Stage stage) {
    return getEdges(stage).stream()
        .map(Edge::target)
        .flatMap(
            target ->
                findChain(target) >= 0
                    ? Stream.of(target)
                    : Stream.concat(Stream.of(target), findReachedStages(target)))
        .distinct();
  }

  private static PipelineDefinition findDefinition(String name) {
    return ServiceLoader.load(PipelineDefinition.class, ChainPlan.class.getClassLoader()).stream()
        .map(ServiceLoader.Provider::get)
        .filter(definition -> definition.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("this engine has no pipeline '" + name + "'"));
  }

  private record SettingParameters(Settings settings) implements Parameters {
    @Override
    public Optional<String> getString(String name) {
      return Optional.ofNullable(settings.values().get(name));
    }

    @Override
    public Optional<byte[]> getFile(String name) {
      String file = settings.values().get(name);
      try {
        return file == null ? Optional.empty() : Optional.of(Files.readAllBytes(Path.of(file)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
