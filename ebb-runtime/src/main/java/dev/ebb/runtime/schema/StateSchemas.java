package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.StaleFields;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.SchemaHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The schemas in which one task has written its states. A stored value starts with a tag, the
 * version that introduced its schema. It is converted when it is read, so a deploy rewrites
 * nothing.
 */
public final class StateSchemas {
  /**
   * Marks a task that release 0.1.0 has run. It is no table, since effects rely on their numbers.
   */
  private static final String LEGACY_KEYS = "legacy-keys";

  /** Marks a task that release 0.1.0 has run, and the second release after it. */
  private static final String INHERITED_KEYS = "inherited-keys";

  private static final String STAGE_KEYS = "stage-keys";

  private final Map<String, SchemaHistory> histories;
  private final Map<Integer, StaleFields> staleFieldsByTag = new HashMap<>();
  private Layout layout = Layout.EMPTY;
  private int version = 1;
  private boolean hasLegacyKeys;

  public StateSchemas(Map<String, SchemaHistory> histories) {
    this.histories = new HashMap<>(histories);
    hasLegacyKeys = histories.containsKey(LEGACY_KEYS) || histories.containsKey(INHERITED_KEYS);
  }

  /** Returns whether the task may have entries under the keys that release 0.1.0 encoded. */
  public boolean hasLegacyKeys() {
    return hasLegacyKeys;
  }

  /** Returns whether this release has taken the task over from release 0.1.0. */
  public boolean hasSkippedSecondRelease() {
    return histories.containsKey(LEGACY_KEYS);
  }

  public void markLegacyKeys() {
    addLegacyMark(LEGACY_KEYS);
  }

  /** Like {@link #markLegacyKeys}, for a task that the second release has checkpointed. */
  public void markInheritedKeys() {
    addLegacyMark(INHERITED_KEYS);
  }

  private void addLegacyMark(String name) {
    histories.put(name, SchemaHistory.EMPTY.addSchema(1, new Schema.Opaque()));
    hasLegacyKeys = true;
  }

  /** Sets the version of the pipeline whose codecs {@link #addTag} gets from now on. */
  public void setLayout(Layout newLayout) {
    layout = newLayout;
    version = newLayout.version();
    staleFieldsByTag.clear();
  }

  /** Returns the codec of the stored form of {@code stateName}, whose values have {@code codec}. */
  public <V> Codec<V> addTag(String stateName, Codec<V> codec) {
    SchemaHistory declared = findDeclaredHistory(stateName);
    SchemaHistory history =
        extendHistory(
            histories.getOrDefault(stateName, SchemaHistory.EMPTY), declared, codec.getSchema());
    histories.put(stateName, history);
    return TaggedCodec.create(
        history,
        codec,
        /* writesRows= */ stateName.startsWith("value/") && !layout.hasLegacyForm(version),
        new HistoryDecoder<>(tag -> createReader(history, declared, tag, codec)));
  }

  public Optional<Schema> findLatestSchema(String stateName) {
    return Optional.ofNullable(histories.get(stateName)).map(SchemaHistory::getLatest);
  }

  /**
   * Returns the schema in which the task has last used {@code stateName}, or its successor after a
   * deploy. A layout of an earlier release may declare another stage's schemas instead.
   */
  public Optional<Schema> findCurrentSchema(String stateName) {
    SchemaHistory declared = findDeclaredHistory(stateName);
    return findLatestSchema(stateName)
        .map(used -> declared.listSchemasAfter(0).contains(used) ? declared.getLatest() : used);
  }

  /** Returns the first schema of the keys of the map or blob state {@code stateName}. */
  public Optional<Schema> findFirstKeySchema(String stateName) {
    return Optional.ofNullable(histories.get("key/" + stateName))
        .map(history -> history.revisions().getFirst().schema());
  }

  /** Records a schema of the keys of the chain's stages. */
  public void addStageKey(Schema schema) {
    if (!listStageKeys().contains(schema)) {
      SchemaHistory history = histories.getOrDefault(STAGE_KEYS, SchemaHistory.EMPTY);
      histories.put(STAGE_KEYS, history.addSchema(history.revisions().size() + 1, schema));
    }
  }

  public void clearStageKeys() {
    histories.remove(STAGE_KEYS);
  }

  public List<Schema> listStageKeys() {
    return histories.getOrDefault(STAGE_KEYS, SchemaHistory.EMPTY).revisions().stream()
        .map(SchemaHistory.Revision::schema)
        .toList();
  }

  /** Throws if {@code stateName} has had other keys, under which its entries would be hidden. */
  public void checkKeyCodec(String stateName, Codec<?> codec) {
    SchemaHistory history = histories.getOrDefault("key/" + stateName, SchemaHistory.EMPTY);
    boolean hasCurrentForm = false;
    for (SchemaHistory.Revision stored : history.revisions()) {
      int writerVersion = stored.firstVersion();
      hasCurrentForm |= layout.hasLegacyForm(writerVersion) == layout.hasLegacyForm(version);
      checkKeySchema(
          stateName,
          stored.schema(),
          Schemas.mayUseFormat(stored.schema())
              ? layout.callInForm(writerVersion, codec::getSchema)
              : codec.getSchema());
    }
    if (!hasCurrentForm) {
      histories.put("key/" + stateName, history.addRevision(version, codec.getSchema()));
    }
  }

  private static void checkKeySchema(String stateName, Schema stored, Schema schema) {
    if (stored.equals(schema)) {
      return;
    }
    List<Change> changes = KeySchemas.listEncodingChanges(stored, schema);
    if (!changes.isEmpty()) {
      throw new IllegalStateException(
          "the key of " + stateName + " cannot change, but " + changes.getFirst().description());
    }
  }

  /** Returns the history of each state, which a snapshot must keep with the store's content. */
  public Map<String, SchemaHistory> takeSnapshot() {
    return Map.copyOf(histories);
  }

  private <V> Function<Decoder, V> createReader(
      SchemaHistory history, SchemaHistory declared, int tag, Codec<V> codec) {
    StaleFields staleFields = findStaleFields(tag);
    List<Schema> projections =
        Stream.of(declared, history).flatMap(each -> each.listProjections(tag).stream()).toList();
    // A declared history is exact for binary records, also if their classes are renamed.
    StaleFields staleRecordFields = declared.revisions().isEmpty() ? staleFields : StaleFields.NONE;
    Function<Decoder, V> reader =
        SchemaConversion.createReader(
            history.getSchema(tag),
            (declared.revisions().isEmpty() ? history : declared).listSchemasAfter(tag),
            projections,
            staleRecordFields,
            codec);
    Function<Decoder, V> bound =
        HistoryDecoder.bindForm(
            layout.hasLegacyForm(tag),
            history.getSchema(tag),
            decoder -> staleFields.callDecoder(() -> reader.apply(decoder)));
    return layout.hasLegacyForm(tag)
        ? decoder ->
            hasLegacyKeys
                ? LegacyForm.decodeAfterFirstRelease(() -> bound.apply(decoder))
                : bound.apply(decoder)
        : bound;
  }

  private StaleFields findStaleFields(int tag) {
    return staleFieldsByTag.computeIfAbsent(tag, _ -> RestoredFields.findStaleFields(layout, tag));
  }

  private SchemaHistory extendHistory(
      SchemaHistory history, SchemaHistory declared, Schema schema) {
    if (history.revisions().isEmpty()) {
      return history.addRevision(version, schema);
    }
    int tag = history.revisions().getLast().firstVersion();
    if (tag >= version) {
      return history;
    }
    if (declared.revisions().isEmpty()) {
      // No deploy sees a descriptor that a call creates, so any version may have removed a field.
      return history.addRevision(version, schema).addProjection(schema);
    }
    // The task may not have used the state in the version that removed a field.
    return declared.listProjections(tag).isEmpty()
            && findStaleFields(tag).isEmpty()
            && layout.hasLegacyForm(tag) == layout.hasLegacyForm(version)
        ? history.addSchema(version, schema)
        : history.addRevision(version, schema);
  }

  /** Returns the layout's history of {@code stateName}, which has the form KIND/STAGE/NAME. */
  private SchemaHistory findDeclaredHistory(String stateName) {
    String kind = stateName.split("/", 2)[0];
    for (Layout.StageDescriptor stage : layout.stages()) {
      String prefix = kind + '/' + stage.name() + '/';
      if (stateName.startsWith(prefix)) {
        String name = Layout.StateDescriptor.formatName(kind, stateName.substring(prefix.length()));
        for (Layout.StateDescriptor state : stage.states()) {
          if (state.name().equals(name)) {
            return state.values();
          }
        }
      }
    }
    return SchemaHistory.EMPTY;
  }
}
