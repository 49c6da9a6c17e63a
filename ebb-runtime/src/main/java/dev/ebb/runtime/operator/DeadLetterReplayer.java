package dev.ebb.runtime.operator;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.runtime.call.RecordPositions;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.redrive.DeadLetterState;
import dev.ebb.runtime.redrive.DeadLetterStates;
import dev.ebb.runtime.redrive.FailedTimer;
import dev.ebb.runtime.redrive.LargeDeadLetters;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.runtime.schema.HistoryDecoder;
import dev.ebb.runtime.schema.SchemaConversion;
import dev.ebb.runtime.schema.compat.JsonRenames;
import dev.ebb.runtime.schema.compat.OutlineComparison;
import dev.ebb.runtime.schema.compat.OutlineComparison.Role;
import dev.ebb.runtime.schema.compat.StoredOutline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives dead letters back to their stages, or discards them. A second request has no effect. */
final class DeadLetterReplayer {

  private record Resolved(Message deadLetter, boolean isForwarded) {}

  private final ChainContext chain;
  private final Map<Integer, Operator> operatorsByStage;
  private final List<Partitioner> routers;
  private final ArrayDeque<Message> pending = new ArrayDeque<>();
  private final ArrayDeque<RedriveHeader.Id> pendingDiscards = new ArrayDeque<>();

  /** The dead letters that count as replayed, here or in the task that has forwarded them. */
  private final ArrayDeque<Resolved> resolved = new ArrayDeque<>();

  DeadLetterReplayer(
      ChainContext chain, Map<Integer, Operator> operatorsByStage, List<Partitioner> routers) {
    this.chain = chain;
    this.operatorsByStage = operatorsByStage;
    this.routers = routers;
  }

  void offerDeadLetters(List<Message> deadLetters) {
    if (!chain.isSpeculative) {
      pending.addAll(deadLetters);
    }
  }

  void offerForwarded(Message deadLetter) {
    if (!chain.isSpeculative) {
      resolved.add(new Resolved(deadLetter, /* isForwarded= */ true));
    }
  }

  void offerDiscards(List<RedriveHeader.Id> ids) {
    if (!chain.isSpeculative) {
      pendingDiscards.addAll(ids);
    }
  }

  /** Call it again after a {@link dev.ebb.state.StateUnavailableException}. */
  void replayPending() {
    while (!pendingDiscards.isEmpty()) {
      var _ = tryResolve(pendingDiscards.getFirst(), DeadLetterState.DISCARDED);
      pendingDiscards.removeFirst();
    }
    replayResolved();
    while (!pending.isEmpty()) {
      RedriveHeader.Id id = RedriveHeader.Id.of(pending.getFirst());
      Message deadLetter = chain.output.getLargeDeadLetters().expandExcerpt(pending.getFirst(), id);
      if (tryResolve(id, DeadLetterState.REPLAYED)) {
        resolved.add(new Resolved(deadLetter, /* isForwarded= */ false));
      }
      pending.removeFirst();
      replayResolved();
    }
  }

  private void replayResolved() {
    while (!resolved.isEmpty()) {
      replayRecord(resolved.getFirst().deadLetter, resolved.getFirst().isForwarded);
      resolved.removeFirst();
    }
  }

  /** Gives {@code deadLetter} to its stage, or else writes it to the dead-letter topic. */
  void replayRecord(Message deadLetter) {
    replayRecord(deadLetter, /* isForwarded= */ false);
  }

  private void replayRecord(Message deadLetter, boolean isForwarded) {
    RedriveHeader header = RedriveHeader.find(deadLetter).orElseThrow();
    try {
      chooseState(header);
      Object foreignKey = deliverUnlessForeign(deadLetter, header);
      if (foreignKey != null) {
        if (isForwarded) {
          throw chain.deadLetters.createOrphanError();
        }
        chain.deadLetters.forwardDeadLetter(deadLetter, header, chain.selectShard(foreignKey));
      }
    } catch (Exception | AssertionError e) {
      chain.deadLetters.addFailedReplay(deadLetter, header, e);
    }
  }

  /** Returns the record of {@code deadLetter}. It changes nothing, so any thread may call it. */
  Object decodeRecord(Message deadLetter) {
    RedriveHeader header = RedriveHeader.find(deadLetter).orElseThrow();
    return decodeRecord(
        deadLetter, header, new RedriveInputs(chain).listCandidates(header).getFirst());
  }

  /**
   * Returns the dead letter's key if only the task that owns it can take it, and otherwise null.
   */
  private @Nullable Object deliverUnlessForeign(Message deadLetter, RedriveHeader header) {
    if (FailedTimer.isTimer(header)) {
      return restoreTimer(new FailedTimer(deadLetter), header);
    }
    if (OrphanedRecords.isHandoff(header)) {
      OrphanedRecords.Handoff handoff = chain.orphans.decodeHandoff(deadLetter);
      return routeRecord(
          handoff.edge(), handoff.key(), handoff.record(), header, /* origin= */ null);
    }
    if (OrphanedRecords.isSourceMessage(header)) {
      getSourceOperator()
          .addMessage(header.removeFailureHeaders(deadLetter), getPosition(header.id()));
      return null;
    }
    if (header.input().equals(LargeDeadLetters.INPUT)) {
      throw new IllegalStateException("the task has lost the record of this excerpt");
    }
    return deliverRecord(deadLetter, header);
  }

  private Operator getSourceOperator() {
    return operatorsByStage.values().stream()
        .filter(operator -> operator.stage.operation() instanceof Stage.Source)
        .findAny()
        .orElseThrow(chain.deadLetters::createOrphanError);
  }

  private boolean tryResolve(RedriveHeader.Id id, DeadLetterState newState) {
    var states = new DeadLetterStates(chain.state);
    boolean isPending = states.getState(id) == DeadLetterState.PENDING;
    if (isPending) {
      chain.output.getLargeDeadLetters().removeDeadLetter(id);
      states.setState(id, newState);
    }
    return isPending;
  }

  private void chooseState(RedriveHeader header) {

    if (header.stateChoice() != null
        && header.key() != null
        && chain.keyType != null
        && chain.upgrade != null) {
      chain.upgrade.chooseState(
          header.decodeKey(chain.keyType.codec()), header.stateChoice(), chain.timeMs);
    }
  }

  private @Nullable Object restoreTimer(FailedTimer timer, RedriveHeader header) {
    KeyedOperator target =
        operatorsByStage.values().stream()
            .filter(operator -> operator.stage.name().equals(header.stage()))
            .filter(KeyedOperator.class::isInstance)
            .map(KeyedOperator.class::cast)
            .findAny()
            .orElseThrow(chain.deadLetters::createOrphanError);
    KeyType<Object> keyType = Objects.requireNonNull(target.stage.keyType());
    Object key =
        header.key() == null ? timer.parseKey(keyType.codec()) : header.decodeKey(keyType.codec());
    if (header.key() == null) {
      timer.requireKeyText(keyType.formatKey(key));
    }
    if (!chain.ownsKey(keyType, key)) {
      return key;
    }
    target.restoreTimer(
        key, timer.getTimeMs(), header.input().equals(FailedTimer.PROCESSING_TIME_INPUT));
    return null;
  }

  private @Nullable Object deliverRecord(Message deadLetter, RedriveHeader header) {
    List<Edge> edges = new RedriveInputs(chain).listCandidates(header);
    Edge edge = edges.getFirst();
    Object record = decodeRecord(deadLetter, header, edge);
    if (header.key() == null) {
      RedriveInputs.requireOneKey(edges, record, header);
    }
    KeyType<Object> keyType = edge.getKeyType();
    Object key = header.key() == null || keyType == null ? null : header.decodeKey(keyType.codec());
    return routeRecord(edge, key, record, header, HeldRecords.findOrigin(deadLetter, header));
  }

  private @Nullable Object routeRecord(
      Edge edge,
      @Nullable Object key,
      Object record,
      RedriveHeader header,
      @Nullable RecordOrigin origin) {
    KeyType<Object> keyType = edge.getKeyType();
    Operator target = operatorsByStage.get(edge.target().index());
    var batch = new RecordBatch(1);
    batch.add(
        record,
        key == null ? BatchKeys.NO_KEY : chain.getKeys().add(key),
        getPosition(header.id()),
        edge,
        origin);
    if (target != null && (keyType == null || (key != null && chain.ownsKey(keyType, key)))) {
      target.addInputs(batch, edge, /* isLastReader= */ true);
      return null;
    }
    Optional<Partitioner> router =
        routers.stream()
            .filter(
                partitioner ->
                    partitioner.getEdge().id() == edge.id()
                        && chain.topology.graph().crossesTasks(edge))
            .filter(partitioner -> partitioner.hasLocalUpstream() || canReroute(edge))
            .findAny();
    if (router.isEmpty() && target != null && key != null) {
      return key;
    }
    router.orElseThrow(chain.deadLetters::createOrphanError).route(batch, /* isLastReader= */ true);
    return null;
  }

  private Object decodeRecord(Message deadLetter, RedriveHeader header, Edge edge) {
    Schema written = header.schema();
    if (written == null) {
      return header.removeFailureHeaders(deadLetter);
    }
    Bytes value = Objects.requireNonNull(deadLetter.value());
    Codec<Object> codec = edge.input().codec();
    Function<Decoder, Object> reader =
        decoder -> {
          boolean needsCheck = !isCheckedByDeploys(written, edge);
          if (needsCheck) {
            requireNoReplacement(
                written, edge, header.hasOutlines() ? Role.RECORD : Role.LEGACY_RECORD);
          }
          Object record = SchemaConversion.createReader(written, codec).apply(decoder);
          if (needsCheck
              && LegacyForm.isActive()
              && (!header.hasOutlines() || StoredOutline.isTruncated(codec.getSchema()))) {
            JsonRenames.findRename(value, record, codec)
                .ifPresent(DeadLetterReplayer::rejectReplacement);
          }
          return record;
        };
    return HistoryDecoder.bindForm(header.hasLegacyForm(), written, reader)
        .apply(new Decoder(value));
  }

  /** A deploy compares the records of a handoff, but not those within a chain. */
  private boolean isCheckedByDeploys(Schema written, Edge edge) {
    int linkIndex = chain.topology.getLinkIndex(edge);
    return linkIndex >= 0
        && chain.topology.layout().links().get(linkIndex).records().revisions().stream()
            .anyMatch(revision -> revision.schema().equals(written));
  }

  /** Throws if the codec of {@code edge} would read defaults instead of the record's values. */
  private static void requireNoReplacement(Schema written, Edge edge, Role role) {
    Schema expected = edge.input().codec().getSchema();
    var conversion = new SchemaConversion(written, expected);
    var replacements = new ArrayList<>(conversion.getProbableRecordRenames());
    conversion.findClassReplacement().ifPresent(replacements::add);
    if (LegacyForm.isActive()) {
      replacements.addAll(OutlineComparison.compare(written, expected, role).getReplacements());
    }
    replacements.stream().findFirst().ifPresent(DeadLetterReplayer::rejectReplacement);
  }

  private static void rejectReplacement(String description) {
    throw new IllegalStateException(
        description
            + "; deploy a version with the record's earlier type and fields, and replay this dead"
            + " letter");
  }

  /** Returns whether a task of the target's chain can select a record's key on {@code edge}. */
  private boolean canReroute(Edge edge) {
    return edge.input().keySelector() != null;
  }

  static long getPosition(RedriveHeader.Id id) {
    return RecordPositions.derivePosition(
        RecordPositions.Origin.DEAD_LETTER.createPosition(id.shard(), id.blockNumber()),
        id.index());
  }
}
