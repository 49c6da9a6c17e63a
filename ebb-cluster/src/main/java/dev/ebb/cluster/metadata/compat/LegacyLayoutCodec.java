package dev.ebb.cluster.metadata.compat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.metadata.ClassHistory;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Layout.StageDescriptor;
import dev.ebb.cluster.metadata.Layout.StateDescriptor;
import dev.ebb.cluster.metadata.SchemaHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Reads a layout of the first three releases. They stored a stage's history as removed states of
 * that stage, and the {@link ClassHistory} as those of the first stage, which is an input topic.
 */
public final class LegacyLayoutCodec implements Codec<Layout> {
  private static final Codec<Layout> STORED_FORM = new RevisionCodec<>(Layout.class, Revision.V3);

  private static final String CATALOG_PREFIX = "catalog-1/";
  private static final String THIRD_RELEASE_MARKER = "revision-3";
  private static final char FIELD_SEPARATOR = ';';
  private static final String COPY_PREFIX = "copy in chain ";
  private static final String KEYS_PREFIX = "earlier keys of ";
  private static final String UNATTRIBUTED_PREFIX = "unattributed ";

  private LegacyLayoutCodec() {}

  /** Returns a codec that reads the deployments of the first three releases. */
  public static Codec<Deployment> createDeploymentCodec() {
    return new RevisionCodec<>(
        Deployment.class, Revision.V3, Map.of(Layout.class, new LegacyLayoutCodec()));
  }

  @Override
  public void encode(Layout layout, Encoder encoder) {
    throw new UnsupportedOperationException("an earlier format version is read-only");
  }

  @Override
  public Layout decode(Decoder decoder) {
    Layout stored = STORED_FORM.decode(decoder);
    if (stored.stages().isEmpty()) {
      return stored;
    }
    return stored
        .withClassHistory(readClassHistory(stored.stages().getFirst()))
        .withStages(stored.stages().stream().map(LegacyLayoutCodec::upgradeStage).toList());
  }

  private static ClassHistory readClassHistory(StageDescriptor firstStage) {
    String catalogHash = null;
    var restoredFields = new TreeMap<String, Map<String, Integer>>();
    for (StateDescriptor entry : firstStage.states()) {
      String name = entry.name();
      int separator = name.indexOf(FIELD_SEPARATOR);
      if (name.startsWith(CATALOG_PREFIX)) {
        catalogHash = name.substring(CATALOG_PREFIX.length());
      } else if (separator >= 0) {
        restoredFields
            .computeIfAbsent(name.substring(0, separator), _ -> new TreeMap<>())
            .put(name.substring(separator + 1), getVersion(entry));
      }
    }
    return new ClassHistory(
        catalogHash, hasEntry(firstStage, THIRD_RELEASE_MARKER), restoredFields);
  }

  private static StageDescriptor upgradeStage(StageDescriptor stage) {
    if (stage.kind().isTopic()) {
      return stage.withStates(List.of());
    }
    var states = new ArrayList<StateDescriptor>();
    var copyVersions = new TreeMap<Integer, Integer>();
    for (StateDescriptor entry : stage.states()) {
      String name = entry.name();
      if (name.startsWith(COPY_PREFIX)) {
        copyVersions.put(Integer.valueOf(name.substring(COPY_PREFIX.length())), getVersion(entry));
      } else if (!name.startsWith(KEYS_PREFIX) && !name.startsWith(UNATTRIBUTED_PREFIX)) {
        StateDescriptor state =
            entry.withHistory(
                entry.values(), findEntry(stage, KEYS_PREFIX + name).listSchemasAfter(0));
        states.add(hasEntry(stage, UNATTRIBUTED_PREFIX + name) ? state.markUnattributed() : state);
      }
    }
    return stage
        .withStates(List.copyOf(states))
        .withHistory(findEntry(stage, KEYS_PREFIX + "the stage").listSchemasAfter(0), copyVersions);
  }

  private static int getVersion(StateDescriptor entry) {
    return entry.values().revisions().getLast().firstVersion();
  }

  private static boolean hasEntry(StageDescriptor stage, String name) {
    return !findEntry(stage, name).revisions().isEmpty();
  }

  private static SchemaHistory findEntry(StageDescriptor stage, String name) {
    return stage.states().stream()
        .filter(entry -> entry.name().equals(name))
        .map(StateDescriptor::values)
        .findAny()
        .orElse(SchemaHistory.EMPTY);
  }
}
