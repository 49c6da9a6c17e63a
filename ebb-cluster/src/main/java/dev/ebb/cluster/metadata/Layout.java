package dev.ebb.cluster.metadata;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.CodecRules;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import dev.ebb.cluster.TaskId;
import java.util.Arrays;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The structure of one version of a pipeline, without its code. Each list extends that of the
 * previous version and keeps what was removed, so an index means the same in all versions.
 *
 * @param version 1 at the cluster's first start, and one more at each deploy
 * @param chains a task's chain number indexes this list
 * @param firstBinaryVersion the first version that does not have the {@link LegacyForm}, or 0 if
 *     this one has it
 * @param outlines by the index of each stage that is not removed; empty if an earlier release
 *     deployed the version
 * @param codecRules null stands for {@link CodecRules#FOURTH_RELEASE}
 */
public record Layout(
    int version,
    List<Deployment.ChainDescriptor> chains,
    List<StageDescriptor> stages,
    List<Link> links,
    @Since(Revision.V4) ClassHistory classHistory,
    @Since(Revision.V4) int firstBinaryVersion,
    @Since(Revision.V4) Map<Integer, StageOutline> outlines,
    @Since(Revision.V5) @Nullable CodecRules codecRules) {
  /** What precedes version 1. */
  public static final Layout EMPTY = new Layout(0, List.of(), List.of(), List.of());

  public Layout {
    codecRules = Objects.requireNonNullElse(codecRules, CodecRules.FOURTH_RELEASE);
  }

  public Layout(
      int version,
      List<Deployment.ChainDescriptor> chains,
      List<StageDescriptor> stages,
      List<Link> links) {
    this(
        version,
        chains,
        stages,
        links,
        ClassHistory.EMPTY,
        /* firstBinaryVersion= */ 1,
        Map.of(),
        CodecRules.LATEST);
  }

  /** What a stage keeps between two records. */
  public enum Kind {
    INPUT_TOPIC,
    OUTPUT_TOPIC,
    STATELESS,
    COMBINING,
    KEYED,
    ASYNCHRONOUS;

    public boolean isTopic() {
      return this == INPUT_TOPIC || this == OUTPUT_TOPIC;
    }
  }

  /**
   * A stage or a topic, which its name and kind identify.
   *
   * @param key null if its records have no key
   * @param timing what the times of its timers mean
   * @param earlierKeys the earlier schemas of {@code key} that had variants which it lacks
   * @param copyVersions for a table, the version in which each chain last began a new copy of it. A
   *     chain that has had the same copy since the table was added is absent, except for the
   *     table's own chain, which has no copy then.
   */
  public record StageDescriptor(
      String name,
      Kind kind,
      int chain,
      @Nullable Schema key,
      String timing,
      List<StateDescriptor> states,
      boolean isRemoved,
      @Since(Revision.V4) List<Schema> earlierKeys,
      @Since(Revision.V4) Map<Integer, Integer> copyVersions) {

    /** Describes a stage without a history. */
    public StageDescriptor(
        String name,
        Kind kind,
        int chain,
        @Nullable Schema key,
        String timing,
        List<StateDescriptor> states,
        boolean isRemoved) {
      this(name, kind, chain, key, timing, states, isRemoved, List.of(), Map.of());
    }

    public StageDescriptor markRemoved() {
      return new StageDescriptor(
          name, kind, chain, key, timing, states, true, earlierKeys, copyVersions);
    }

    public StageDescriptor withKey(@Nullable Schema newKey) {
      return new StageDescriptor(
          name, kind, chain, newKey, timing, states, isRemoved, earlierKeys, copyVersions);
    }

    public StageDescriptor withStates(List<StateDescriptor> newStates) {
      return new StageDescriptor(
          name, kind, chain, key, timing, newStates, isRemoved, earlierKeys, copyVersions);
    }

    public StageDescriptor withHistory(
        List<Schema> newEarlierKeys, Map<Integer, Integer> newCopyVersions) {
      return new StageDescriptor(
          name, kind, chain, key, timing, states, isRemoved, newEarlierKeys, newCopyVersions);
    }
  }

  /**
   * A state of a stage.
   *
   * @param name includes the kind, as in {@code map state 'seen'}
   * @param key the keys of a map, or the names of blobs
   * @param earlierKeys the earlier schemas of {@code key} that had variants which it lacks
   * @param isUnattributed whether the stage's class has the descriptor, but no stage visibly uses
   *     it
   */
  public record StateDescriptor(
      String name,
      @Nullable Schema key,
      SchemaHistory values,
      boolean hasTtl,
      boolean isRemoved,
      @Since(Revision.V4) List<Schema> earlierKeys,
      @Since(Revision.V4) boolean isUnattributed) {

    public StateDescriptor(
        String name, @Nullable Schema key, SchemaHistory values, boolean hasTtl) {
      this(name, key, values, hasTtl, false, List.of(), false);
    }

    public static String formatName(String kind, String stateName) {
      return kind + " state '" + stateName + "'";
    }

    public StateDescriptor markRemoved() {
      return new StateDescriptor(name, key, values, hasTtl, true, earlierKeys, false);
    }

    public StateDescriptor markUnattributed() {
      return new StateDescriptor(name, key, values, hasTtl, isRemoved, earlierKeys, true);
    }

    public StateDescriptor withHistory(SchemaHistory newValues, List<Schema> newEarlierKeys) {
      return new StateDescriptor(
          name, key, newValues, hasTtl, isRemoved, newEarlierKeys, isUnattributed);
    }
  }

  /**
   * An edge whose records can pass from one task to another. Handoffs name it by its index.
   *
   * @param name the output that it carries
   * @param sendsKey whether each record follows its key, as the receiver has no key selector
   * @param carriesIngress whether a producer's acknowledgement waits for its records
   * @param sampleKeys the keys that its key selector gives synthetic records, by their index
   */
  public record Link(
      String name,
      int sourceChain,
      int targetChain,
      boolean sendsKey,
      boolean carriesIngress,
      SchemaHistory records,
      Map<Integer, String> sampleKeys,
      boolean isRemoved) {
    public boolean connectsChains(int source, int target) {
      return sourceChain == source && targetChain == target;
    }

    private boolean entersChain(int chain) {
      return targetChain == chain && sourceChain != chain && !isRemoved;
    }

    public Link withRecords(SchemaHistory newRecords) {
      return new Link(
          name,
          sourceChain,
          targetChain,
          sendsKey,
          carriesIngress,
          newRecords,
          sampleKeys,
          isRemoved);
    }

    public Link markRemoved() {
      return new Link(
          name, sourceChain, targetChain, sendsKey, carriesIngress, records, sampleKeys, true);
    }
  }

  /** Returns the counts of the first version, which all later ones keep. */
  public ShardCounts getShardCounts() {
    return new ShardCounts(Collections.max(listShardCounts()), getShardCount(0));
  }

  /**
   * Returns this layout with another {@link ShardCounts#shardCount}.
   *
   * @throws IllegalArgumentException if that would change the chains
   */
  public Layout withShardCount(int shardCount) {
    ShardCounts counts = getShardCounts();
    int minShardCount = counts.hasIngressChains() ? counts.partitionCount() + 1 : 1;
    if (shardCount < minShardCount) {
      throw new IllegalArgumentException(
          "the shard count must be at least %d, but is %d".formatted(minShardCount, shardCount));
    }
    return withShardCounts(
        new ShardCounts(
            shardCount, counts.hasIngressChains() ? counts.partitionCount() : shardCount));
  }

  /**
   * Returns this layout with another {@link ShardCounts#partitionCount}, and the fewest shards that
   * keep its chains.
   */
  public Layout withPartitionCount(int partitionCount) {
    int shardCount = getShardCounts().hasIngressChains() ? partitionCount + 1 : partitionCount;
    return withShardCounts(new ShardCounts(shardCount, partitionCount));
  }

  private Layout withShardCounts(ShardCounts newCounts) {
    List<Deployment.ChainDescriptor> resharded =
        IntStream.range(0, chains.size())
            .mapToObj(
                index -> {
                  Deployment.ChainDescriptor chain = chains.get(index);
                  return new Deployment.ChainDescriptor(
                      chain.stageNames(),
                      translateShardCount(index, newCounts),
                      chain.isSource(),
                      chain.downstreamChains());
                })
            .toList();
    return new Layout(
        version, resharded, stages, links, classHistory, firstBinaryVersion, outlines, codecRules);
  }

  public Layout withStages(List<StageDescriptor> newStages) {
    return new Layout(
        version,
        chains,
        List.copyOf(newStages),
        links,
        classHistory,
        firstBinaryVersion,
        outlines,
        codecRules);
  }

  public Layout withOutlines(Map<Integer, StageOutline> newOutlines) {
    return new Layout(
        version, chains, stages, links, classHistory, firstBinaryVersion, newOutlines, codecRules);
  }

  public Layout withClassHistory(ClassHistory newHistory) {
    return new Layout(
        version, chains, stages, links, newHistory, firstBinaryVersion, outlines, codecRules);
  }

  public Layout withLinks(List<Link> newLinks) {
    return new Layout(
        version,
        chains,
        stages,
        List.copyOf(newLinks),
        classHistory,
        firstBinaryVersion,
        outlines,
        codecRules);
  }

  public Layout withFirstBinaryVersion(int newFirstVersion) {
    return new Layout(
        version, chains, stages, links, classHistory, newFirstVersion, outlines, codecRules);
  }

  public Layout withCodecRules(CodecRules newRules) {
    return new Layout(
        version, chains, stages, links, classHistory, firstBinaryVersion, outlines, newRules);
  }

  @Override
  public CodecRules codecRules() {
    return Objects.requireNonNull(codecRules);
  }

  /** Returns whether a state or a link has ever had a map that is no {@link Schema.ObjectOf}. */
  public boolean storesRecordMaps() {
    return Stream.concat(
            links.stream().map(Link::records),
            stages.stream().flatMap(stage -> stage.states.stream()).map(StateDescriptor::values))
        .flatMap(history -> history.revisions().stream())
        .anyMatch(revision -> hasRecordMap(revision.schema()));
  }

  private static boolean hasRecordMap(Schema schema) {
    return schema.streamParts().filter(Schema.MapOf.class::isInstance).count()
        > schema
            .streamParts()
            .filter(part -> part instanceof Schema.ObjectOf(_, Schema.MapOf _))
            .count();
  }

  /**
   * Returns whether {@code writerVersion}, which is this or an earlier one, has the {@link
   * LegacyForm}.
   */
  public boolean hasLegacyForm(int writerVersion) {
    return firstBinaryVersion == 0
        || (writerVersion < firstBinaryVersion && firstBinaryVersion > 1);
  }

  /** Returns whether any version up to this one has the {@link LegacyForm}. */
  public boolean hasLegacyHistory() {
    return hasLegacyForm(1);
  }

  /**
   * Returns the result of {@code step}, during which codecs have the form of {@code writerVersion},
   * and this version's {@link #codecRules}.
   */
  public <T extends @Nullable Object> T callInForm(int writerVersion, Supplier<T> step) {
    return codecRules()
        .call(() -> hasLegacyForm(writerVersion) ? LegacyForm.call(step) : step.get());
  }

  /** Returns whether the two layouts have the same chains, stages, states, links and schemas. */
  public boolean hasSameStructure(Layout other) {
    return chains.equals(other.chains) && stages.equals(other.stages) && links.equals(other.links);
  }

  /**
   * Returns the number of chains on the longest path that must meet the latency limit. A combining
   * stage delays its records on purpose, so a chain that only such stages feed counts by its
   * shortest path.
   */
  public int getPromptDepth() {
    return Arrays.stream(computeDepths()).max().orElse(1);
  }

  /** Returns the chains before the end of that path, whose handoffs must not wait for a tick. */
  public Set<Integer> findPromptSenders() {
    int[] depths = computeDepths();
    int maxDepth = getPromptDepth();
    return IntStream.range(0, depths.length)
        .filter(chain -> depths[chain] < maxDepth || chains.get(chain).isSource())
        .boxed()
        .collect(Collectors.toSet());
  }

  /** Returns the chains with an input that no combining stage has delayed. */
  public Set<Integer> findPromptTargets() {
    return links.stream()
        .filter(link -> link.entersChain(link.targetChain) && !isCombined(link))
        .map(Link::targetChain)
        .collect(Collectors.toSet());
  }

  private int[] computeDepths() {
    int[] depths = new int[chains.size()];
    for (int chain = 0; chain < depths.length; chain++) {
      var prompt = new IntSummaryStatistics();
      var combined = new IntSummaryStatistics();
      for (Link link : links) {
        if (link.entersChain(chain)) {
          (isCombined(link) ? combined : prompt).accept(depths[link.sourceChain]);
        }
      }
      depths[chain] =
          1 + Math.max(prompt.getMax(), combined.getCount() == 0 ? 0 : combined.getMin());
    }
    return depths;
  }

  /**
   * Returns the chain numbers, each after those that ever fed it. It omits any on or after a cycle.
   */
  public List<Integer> sortChainsTopologically() {
    var sorted = new LinkedHashSet<Integer>();
    for (int round = 0; round < chains.size(); round++) {
      IntStream.range(0, chains.size())
          .filter(
              chain ->
                  links.stream()
                      .allMatch(
                          link ->
                              link.targetChain != chain
                                  || link.sourceChain == chain
                                  || sorted.contains(link.sourceChain)))
          .forEach(sorted::add);
    }
    return List.copyOf(sorted);
  }

  public List<Integer> listShardCounts() {
    return chains.stream().map(Deployment.ChainDescriptor::shardCount).toList();
  }

  public int getShardCount(int chain) {
    return chains.get(chain).shardCount();
  }

  public boolean hasTask(TaskId task) {
    return task.chain() >= 0
        && task.chain() < chains.size()
        && task.shard() >= 0
        && task.shard() < getShardCount(task.chain());
  }

  private boolean isCombined(Link link) {
    return stages.stream()
        .anyMatch(
            stage ->
                stage.kind == Kind.COMBINING && link.name.startsWith("stage '" + stage.name + "'"));
  }

  private int translateShardCount(int index, ShardCounts newCounts) {
    Deployment.ChainDescriptor chain = chains.get(index);
    List<StageDescriptor> chainStages =
        stages.stream().filter(stage -> stage.chain() == index).toList();
    // A removed input topic counts too: it may return, and chain 0 defines the partition count.
    if (chain.isSource()
        || chainStages.stream().anyMatch(stage -> stage.kind() == Kind.INPUT_TOPIC)) {
      return newCounts.partitionCount();
    }
    ShardCounts counts = getShardCounts();
    if (counts.hasIngressChains()
        && chain.shardCount() < counts.shardCount()
        && chainStages.stream().allMatch(stage -> stage.kind().isTopic())) {
      return Math.ceilDiv(chain.shardCount() * newCounts.partitionCount(), counts.partitionCount());
    }
    return chain.shardCount() == counts.getDownstreamShardCount()
        ? newCounts.getDownstreamShardCount()
        : Math.ceilDiv(chain.shardCount() * newCounts.shardCount(), counts.shardCount());
  }
}
