package dev.ebb.deploy;

import dev.ebb.api.codec.Schema;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Layout.Kind;
import dev.ebb.cluster.metadata.Layout.Link;
import dev.ebb.cluster.metadata.Layout.StageDescriptor;
import dev.ebb.cluster.metadata.Layout.StateDescriptor;
import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.cluster.metadata.StageOutline;
import dev.ebb.runtime.graph.StageHistories;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.Change.Severity;
import dev.ebb.runtime.schema.KeySchemas;
import dev.ebb.runtime.schema.SchemaConversion;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds what a new version of a pipeline means for the state and the records that exist. */
public final class LayoutComparison {
  private final Layout previous;
  private final Layout next;
  private final StageMoves moves;
  private final Set<Change> changes = new LinkedHashSet<>();

  private LayoutComparison(Layout previous, Layout next) {
    this.previous = previous;
    this.next = next;
    moves = new StageMoves(previous, next);
  }

  /** Returns the changes from {@code previous} to its successor {@code next}. */
  public static List<Change> listChanges(Layout previous, Layout next) {
    var comparison = new LayoutComparison(previous, next);
    comparePairs(
        previous.stages(), next.stages(), comparison::compareStages, comparison::checkAddedStage);
    comparePairs(
        previous.links(), next.links(), comparison::compareLinks, comparison::checkAddedLink);
    comparison.requireOutlines();
    return List.copyOf(comparison.changes);
  }

  /** Without outlines, even equal chains and links can hide a move. */
  private void requireOutlines() {
    if (!previous.outlines().isEmpty() || previous.stages().isEmpty()) {
      return;
    }
    String cause =
        "version %d is from an earlier release and cannot be loaded here, so "
            .formatted(previous.version());
    if (previous.chains().equals(next.chains())
        && listLinkNames(previous).equals(listLinkNames(next))) {
      addChange(
          Severity.LOSSY,
          cause + "records in flight may skip or repeat a stage whose input has changed");
    } else {
      addChange(Severity.INCOMPATIBLE, cause + "the next version must have the same stages");
    }
  }

  private static List<String> listLinkNames(Layout layout) {
    return layout.links().stream().filter(link -> !link.isRemoved()).map(Link::name).toList();
  }

  private static <T> void comparePairs(
      List<T> before, List<T> after, BiConsumer<T, T> onPair, Consumer<T> onAdded) {
    for (int index = 0; index < before.size(); index++) {
      onPair.accept(before.get(index), after.get(index));
    }
    after.subList(before.size(), after.size()).forEach(onAdded);
  }

  private void compareStages(StageDescriptor before, StageDescriptor after) {
    String subject = describeStage(after);
    if (after.isRemoved()) {
      if (!before.isRemoved()) {
        changes.add(
            describeRemoval(after, previous.outlines().get(previous.stages().indexOf(before))));
      }
      return;
    }
    if (before.isRemoved() && StageHistories.isTable(after)) {
      addChange(
          Severity.LOSSY,
          "table '%s' is added again, and starts empty; send its rows again after the deploy"
              .formatted(after.name()));
    } else if (before.isRemoved()) {
      addChange(Severity.COMPATIBLE, subject + " is added again");
    }
    if (before.chain() != after.chain()) {
      addChange(
          Severity.INCOMPATIBLE,
          subject
              + " moves to another chain, as a keyBy, union or startNewChain before it has"
              + " changed");
      return;
    }
    int index = previous.stages().indexOf(before);
    moves
        .findCrossedBoundary(index)
        .ifPresent(
            boundary ->
                addChange(
                    Severity.INCOMPATIBLE,
                    "%s moves across %s, so it needs another name".formatted(subject, boundary)));
    if (!before.timing().equals(after.timing())) {
      addChange(
          Severity.INCOMPATIBLE,
          subject + " changes from " + before.timing() + " to " + after.timing());
    }
    checkKey(after);
    compareCreatedStates(index);
    comparePairs(
        before.states(),
        after.states(),
        (earlier, later) -> compareStates(before, earlier, later),
        _ -> {});
    compareTableCopies(before, after);
  }

  private void compareTableCopies(StageDescriptor before, StageDescriptor after) {
    if (!before.isRemoved()
        && after.copyVersions().getOrDefault(after.chain(), 0) == next.version()) {
      addChange(
          Severity.LOSSY,
          ("table '%s' is from a release that kept its rows only in its readers, so an added lookUp"
                  + " starts empty; send the rows again after the deploy")
              .formatted(after.name()));
    }
  }

  /** A version of release 0.5.0 or earlier has not declared all its states. */
  private void compareCreatedStates(int stageIndex) {
    StageOutline before = previous.outlines().get(stageIndex);
    if (before == null) {
      return;
    }
    StageDescriptor stage = next.stages().get(stageIndex);
    for (String name : before.createdStates()) {
      if (stage.states().stream()
          .noneMatch(state -> !state.isRemoved() && state.name().equals(name))) {
        addChange(
            Severity.LOSSY,
            "%s of %s, which its calls have created, is not declared"
                .formatted(name, describeStage(stage)));
      }
    }
  }

  private static Change describeRemoval(StageDescriptor stage, @Nullable StageOutline outline) {
    boolean isLoadingLookup =
        stage.kind() == Kind.STATELESS && outline != null && outline.isBuffering();
    String consequence =
        switch (stage.kind()) {
          case STATELESS ->
              isLoadingLookup
                  ? ", so the records that await the load of its table become dead letters"
                  : "";
          case KEYED ->
              StageHistories.isTable(stage)
                  ? ", with its table's rows, which a later version does not get back"
                  : ", with its state and timers";
          case COMBINING, ASYNCHRONOUS, INPUT_TOPIC ->
              ", so its pending records become dead letters";
          case OUTPUT_TOPIC -> ", and stays readable";
        };
    boolean isCompatible =
        (stage.kind() == Kind.STATELESS && !isLoadingLookup) || stage.kind() == Kind.OUTPUT_TOPIC;
    return new Change(
        isCompatible ? Severity.COMPATIBLE : Severity.LOSSY,
        describeStage(stage) + " is removed" + consequence);
  }

  private void checkAddedStage(StageDescriptor stage) {
    String subject = describeStage(stage);
    if (stage.kind().isTopic()
        && previous.stages().stream()
            .anyMatch(other -> other.kind().isTopic() && other.name().equals(stage.name()))) {
      addChange(Severity.INCOMPATIBLE, subject + " changes between input and output");
    } else if (stage.kind() == Kind.INPUT_TOPIC && stage.chain() < previous.chains().size()) {
      // A task has one set of producer sequence numbers.
      addChange(Severity.INCOMPATIBLE, subject + " replaces the input of existing stages");
    } else {
      addChange(Severity.COMPATIBLE, subject + " is added");
    }
    checkKey(stage);
  }

  /** The stages of a chain share their rows and their expiry queue, so removed stages count too. */
  private void checkKey(StageDescriptor stage) {
    String subject = "the key of " + describeStage(stage);
    for (StageDescriptor other : previous.stages()) {
      if (other.chain() != stage.chain() || other.key() == null || stage.key() == null) {
        continue;
      }
      // The loss of a removed stage's keys has been accepted.
      boolean isLost =
          other.isRemoved()
              && !other.name().equals(stage.name())
              && KeySchemas.listEncodingChanges(other.key(), stage.key()).isEmpty();
      compareStateKeys(
          subject, other.earlierKeys(), isLost ? stage.key() : other.key(), stage.key());
    }
  }

  private void compareKeys(String subject, @Nullable Schema before, @Nullable Schema after) {
    if (before != null && after != null) {
      new SchemaConversion(before, after)
          .getChanges()
          .forEach(
              change ->
                  addChange(
                      Severity.INCOMPATIBLE,
                      subject + " cannot change, but " + change.description()));
    }
  }

  private void compareStates(StageDescriptor stage, StateDescriptor before, StateDescriptor after) {

    String subject = after.name() + " of " + describeStage(stage);
    if (!before.isRemoved() && losesState(before, after)) {
      addChange(Severity.LOSSY, subject + " is removed");
    }
    if (after.isRemoved()) {
      return;
    }
    if (before.hasTtl() && !after.hasTtl()) {
      addChange(Severity.LOSSY, subject + " loses its TTL, but its existing entries still expire");
    }
    if (before.key() != null && after.key() != null) {
      compareStateKeys("the key of " + subject, before.earlierKeys(), before.key(), after.key());
    }
    compareHistories(subject, before.values(), after.values());
    if (stage.kind() == Kind.COMBINING || stage.kind() == Kind.ASYNCHRONOUS) {
      checkRecordClass(subject, before.values(), after.values());
    }
  }

  /**
   * An earlier release's unattributed state may be an unused constant, or belong to another stage.
   */
  private boolean losesState(StateDescriptor earlier, StateDescriptor state) {
    if (!earlier.isUnattributed()) {
      return state.isRemoved();
    }
    return next.stages().stream()
        .flatMap(stage -> stage.states().stream())
        .noneMatch(other -> !other.isRemoved() && other.name().equals(state.name()));
  }

  /** Keys with a removed variant may still exist, so no other variant may take its position. */
  private void compareStateKeys(String subject, List<Schema> earlier, Schema before, Schema after) {
    if (!KeySchemas.listEncodingChanges(before, after).isEmpty()) {
      compareKeys(subject, before, after);
      return;
    }
    KeySchemas.listLosses(before, after).forEach(loss -> changes.add(loss.withSubject(subject)));
    for (Schema schema : earlier) {
      for (Change change : KeySchemas.listEncodingChanges(schema, after)) {
        addChange(
            Severity.INCOMPATIBLE,
            subject
                + " must keep the position of each earlier variant, but "
                + change.description());
      }
    }
  }

  private void compareLinks(Link before, Link after) {
    String subject = "the handoff from " + after.name();
    if (after.isRemoved() && !before.isRemoved()) {
      addChange(
          Severity.LOSSY, subject + " is removed, so its pending records become dead letters");
    } else if (before.sendsKey() != after.sendsKey()) {
      addChange(Severity.INCOMPATIBLE, subject + " gains or loses a keyBy");
    }
    compareHistories(subject, before.records(), after.records());
    checkRecordClass(subject, before.records(), after.records());
    compareSampleKeys(before, after);
  }

  private void checkRecordClass(String subject, SchemaHistory before, SchemaHistory after) {
    if (before.revisions().isEmpty()) {
      return;
    }
    new SchemaConversion(before.getLatest(), after.getLatest())
        .findClassReplacement()
        .ifPresent(change -> addChange(Severity.INCOMPATIBLE, subject + ": " + change));
  }

  private void compareSampleKeys(Link before, Link after) {
    for (var sample : new TreeMap<>(before.sampleKeys()).entrySet()) {
      String key = after.sampleKeys().get(sample.getKey());
      if (key != null && !key.equals(sample.getValue())) {
        changes.add(describeKeyChange(after.name(), sample.getValue(), key));
        return;
      }
    }
  }

  static Change describeKeyChange(String linkName, String previousKey, String nextKey) {
    return new Change(
        Severity.REKEYING,
        "the keyBy after %s selects '%s' instead of '%s' from a sample record, but existing state stays under its old keys"
            .formatted(linkName, nextKey, previousKey));
  }

  private void checkAddedLink(Link link) {
    boolean replacesLink =
        IntStream.range(0, previous.links().size())
            .filter(index -> !previous.links().get(index).isRemoved())
            .mapToObj(next.links()::get)
            .anyMatch(other -> other.isRemoved() && other.targetChain() == link.targetChain());
    if (link.targetChain() < link.sourceChain() && replacesLink) {
      addChange(
          Severity.INCOMPATIBLE,
          "%s feeds stage '%s', but a later chain can only add an input to it, and not replace one"
              .formatted(
                  link.name(), next.chains().get(link.targetChain()).stageNames().getFirst()));
    }
  }

  /** Values of all earlier schemas may still exist. */
  private void compareHistories(String subject, SchemaHistory before, SchemaHistory after) {
    if (before.equals(after) || before.revisions().isEmpty()) {
      return;
    }
    for (String rename :
        new SchemaConversion(before.getLatest(), after.getLatest()).getProbableRenames()) {
      addChange(Severity.LOSSY, subject + ": " + rename + ", which loses its values");
    }
    for (SchemaHistory.Revision revision : before.revisions().reversed()) {
      boolean isLatest = revision.equals(before.revisions().getLast());
      for (Change change :
          new SchemaConversion(revision.schema(), after.getLatest()).getChanges()) {
        if (isLatest) {
          changes.add(change.withSubject(subject));
        } else if (change.severity() != Severity.COMPATIBLE
            && !changes.contains(change.withSubject(subject))) {
          changes.add(change.withSubject(subject + ", since version " + revision.firstVersion()));
        }
      }
    }
    for (Change change :
        new SchemaConversion(before.getLatest(), after.getLatest()).getValueChanges()) {
      changes.remove(new Change(Severity.COMPATIBLE, change.description()).withSubject(subject));
      changes.add(change.withSubject(subject));
    }
  }

  private void addChange(Severity severity, String description) {
    changes.add(new Change(severity, description));
  }

  private static String describeStage(StageDescriptor stage) {
    return (stage.kind().isTopic() ? "topic '" : "stage '") + stage.name() + "'";
  }
}
