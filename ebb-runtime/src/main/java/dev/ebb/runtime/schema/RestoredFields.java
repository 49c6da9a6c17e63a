package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.StaleFields;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.SchemaHistory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * The part of a {@link ClassCatalog} that a layout holds: the catalog's hash, and each field that
 * was removed and exists again.
 */
public final class RestoredFields {
  /** Includes the version of the catalog's format. */
  private static final String CATALOG_PREFIX = "catalog-1/";

  /** Marks a version that was deployed after the upgrade from the first two releases. */
  private static final String REVISION_MARKER = "revision-3";

  private static final char FIELD_SEPARATOR = ';';

  private RestoredFields() {}

  public static Layout addCatalog(Layout layout, ClassCatalog catalog, String catalogHash) {
    var entries = new HashMap<String, SchemaHistory>();
    entries.put(CATALOG_PREFIX + catalogHash, createEntry(layout.version()));
    entries.put(REVISION_MARKER, createEntry(layout.version()));
    catalog
        .findRestoredFields()
        .forEach(
            (className, versions) ->
                versions.forEach(
                    (name, version) ->
                        entries.put(className + FIELD_SEPARATOR + name, createEntry(version))));
    return layout.withClassHistories(entries);
  }

  /** Returns nothing for version 1, and for a version that release 0.1.0 deployed. */
  public static Optional<String> findCatalogHash(Layout layout) {
    return layout.getClassHistories().keySet().stream()
        .filter(name -> name.startsWith(CATALOG_PREFIX))
        .map(name -> name.substring(CATALOG_PREFIX.length()))
        .findFirst();
  }

  /** Returns false for version 1. */
  public static boolean isDeployedAfterSecondRelease(Layout layout) {
    return layout.getClassHistories().containsKey(REVISION_MARKER);
  }

  /** Returns the current fields that a version after {@code writtenVersion} had removed. */
  static StaleFields findStaleFields(Layout layout, int writtenVersion) {
    var namesByClass = new HashMap<String, Set<String>>();
    layout
        .getClassHistories()
        .forEach(
            (name, entry) -> {
              int separator = name.indexOf(FIELD_SEPARATOR);
              if (separator >= 0 && entry.revisions().getFirst().firstVersion() > writtenVersion) {
                namesByClass
                    .computeIfAbsent(name.substring(0, separator), _ -> new HashSet<>())
                    .add(name.substring(separator + 1));
              }
            });
    return new StaleFields(namesByClass);
  }

  private static SchemaHistory createEntry(int version) {
    return SchemaHistory.EMPTY.addSchema(version, new Schema.Opaque());
  }
}
