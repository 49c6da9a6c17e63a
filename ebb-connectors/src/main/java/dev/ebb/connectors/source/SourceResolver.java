package dev.ebb.connectors.source;

import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.SourceAssignment;
import dev.ebb.cluster.catalog.TopicIdentity;
import dev.ebb.connectors.common.ConnectorException;
import dev.ebb.connectors.source.SourcePosition.CopiedRecord;
import dev.ebb.gateway.rpc.SourceWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a Kafka topic continues a source that the input has copied under that topic's
 * name. Ids prove that, or else the last copied records do. Without a proof, the topic may still
 * have records that the input has had, so only the operator can start a new source on it.
 */
final class SourceResolver {
  private static final Logger LOG = LoggerFactory.getLogger(SourceResolver.class);

  /**
   * The source that a connector copies.
   *
   * @param previous the latest assignment of that source, if the catalog has one
   * @param groupOffsets by partition, the offset before which a replaced source has had all records
   * @param replaced the sources that get no further record
   */
  record Resolution(
      String sourceId,
      TopicIdentity identity,
      @Nullable SourceAssignment previous,
      Map<Integer, Long> groupOffsets,
      List<KnownSource> replaced) {}

  /** How a source is related to the connector that is being prepared. */
  enum Relation {
    OWN,
    OF_RUNNING_CONNECTOR,
    OTHER
  }

  /** {@code assignment} is null if only the input's tasks know the source. */
  record KnownSource(
      String sourceId,
      TopicIdentity identity,
      int partitionCount,
      @Nullable SourceAssignment assignment,
      Relation relation) {}

  private final Connector connector;
  private final UpstreamTopic topic;
  private final SourceStore store;
  private final TopicIdentity identity;

  SourceResolver(Connector connector, UpstreamTopic topic, SourceStore store) {
    this.connector = connector;
    this.topic = topic;
    this.store = store;
    identity = topic.getIdentity();
  }

  /** Throws a refusal if the topic may repeat records, unless the connector allows duplicates. */
  Resolution resolveSource() throws IOException, InterruptedException {
    SourceAssignment own = connector.assignment();
    if (own != null && own.identity().mayBe(identity)) {
      return resumeSource(describeSource(own, Relation.OWN));
    }
    List<KnownSource> known = listKnownSources();
    var started = new ArrayList<KnownSource>();
    for (KnownSource source : known) {
      if (source.identity.isProvenToBe(identity)) {
        return resumeSource(source);
      }
    }
    for (KnownSource source : known) {
      List<SourcePosition> positions = store.readPositions(source.sourceId, source.partitionCount);
      if (positions.stream().anyMatch(position -> position.offset() > 0)) {
        if (hasLastRecords(positions)) {
          LOG.info(
              "Connector '{}' resumes, since {} has the last records of {}",
              connector.getName(),
              identity,
              source.identity);
          return resumeSource(source);
        }
        started.add(source);
      }
    }
    return createSource(known, started);
  }

  private Resolution resumeSource(KnownSource source) {
    TopicIdentity resumed =
        source.identity.mayBe(identity) ? identity.addIdsOf(source.identity) : identity;
    SourceAssignment own = connector.assignment();
    if (own == null || own.sourceId().equals(source.sourceId)) {
      return new Resolution(source.sourceId, resumed, source.assignment, Map.of(), List.of());
    }
    // The records that its own source has copied may be in this one's remainder too.
    requireDuplicatesAllowed("the offsets at which it has left that topic");
    return new Resolution(
        source.sourceId,
        resumed,
        source.assignment,
        Map.of(),
        List.of(describeSource(own, Relation.OWN)));
  }

  /**
   * A restore or a mirror carries the sources' group along. That shows that the topic is a copy,
   * and where it continues. A topic that was created again in its cluster can only have stale
   * offsets.
   */
  private Resolution createSource(List<KnownSource> known, List<KnownSource> started)
      throws IOException, InterruptedException {
    boolean isInNewCluster =
        !started.isEmpty()
            && known.stream().allMatch(each -> each.identity.isInOtherClusterThan(identity));
    Map<Integer, Long> groupOffsets = isInNewCluster ? topic.readGroupOffsets() : Map.of();
    boolean isCopy = !groupOffsets.isEmpty();
    // Two connectors that run side by side merge the topics of two clusters.
    if (isCopy
        || started.stream().anyMatch(each -> each.relation != Relation.OF_RUNNING_CONNECTOR)) {
      requireDuplicatesAllowed(
          isCopy ? "the offsets that the source's group has there" : "its oldest record");
    }
    String sourceId = getDefaultSourceId();
    if (known.stream().map(KnownSource::sourceId).anyMatch(sourceId::equals)) {
      sourceId += "." + connector.revision();
    }
    return new Resolution(
        sourceId,
        identity,
        null,
        groupOffsets,
        known.stream()
            .filter(
                each ->
                    each.relation == Relation.OWN || (isCopy && each.relation == Relation.OTHER))
            .toList());
  }

  private void requireDuplicatesAllowed(String start) {
    if (!connector.definition().options().allowsDuplicates()) {
      throw ConnectorException.createRefusal(
          ("the Kafka topic '%s' is not the one of that name that '%s' has copied, and may have"
               + " some of the same records, as after a restore; --allow-duplicates copies it from"
               + " %s, which skips none")
              .formatted(connector.definition().target(), connector.definition().topic(), start));
    }
  }

  /** The connector's own source comes first. */
  private List<KnownSource> listKnownSources() {
    var known = new ArrayList<KnownSource>();
    Optional.ofNullable(connector.assignment())
        .ifPresent(own -> known.add(describeSource(own, Relation.OWN)));
    for (Connector other : store.listConnectors()) {
      if (other.assignment() != null && !other.getName().equals(connector.getName())) {
        known.add(
            describeSource(
                other.assignment(),
                other.isRunning() ? Relation.OF_RUNNING_CONNECTOR : Relation.OTHER));
      }
    }
    // An earlier release has forgotten removed connectors, and "ebb recover" can forget new ones.
    for (KnownSource unlisted :
        List.of(
            new KnownSource(
                getDefaultSourceId(), identity, topic.getPartitionCount(), null, Relation.OTHER),
            new KnownSource(
                TopicIdentity.ZERO_TOPIC_ID,
                new TopicIdentity(null, null),
                topic.getPartitionCount(),
                null,
                Relation.OTHER))) {
      if (known.stream().noneMatch(each -> each.sourceId.equals(unlisted.sourceId))
          && store.readPositions(unlisted.sourceId, 1).getFirst().offset()
              != SourceWriter.NO_OFFSET) {
        known.add(unlisted);
      }
    }
    return known;
  }

  private boolean hasLastRecords(List<SourcePosition> positions)
      throws IOException, InterruptedException {
    var recordsByPartition = new HashMap<Integer, CopiedRecord>();
    for (int index = 0; index < positions.size(); index++) {
      SourcePosition position = positions.get(index);
      if (position.lastRecord() != null) {
        recordsByPartition.put(index, position.lastRecord());
      } else if (position.offset() > 0) {
        return false;
      }
    }
    return positions.size() <= topic.getPartitionCount() && topic.hasRecords(recordsByPartition);
  }

  private String getDefaultSourceId() {
    return Objects.requireNonNullElse(
        identity.topicId(), identity.clusterId() + "." + connector.definition().target());
  }

  private static KnownSource describeSource(SourceAssignment assignment, Relation relation) {
    return new KnownSource(
        assignment.sourceId(),
        assignment.identity(),
        assignment.getPartitionCount(),
        assignment,
        relation);
  }
}
