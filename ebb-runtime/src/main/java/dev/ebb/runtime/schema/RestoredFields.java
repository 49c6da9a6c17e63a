package dev.ebb.runtime.schema;

import dev.ebb.api.codec.StaleFields;
import dev.ebb.cluster.metadata.ClassHistory;
import dev.ebb.cluster.metadata.Layout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Set;

/**
 * The part of a {@link ClassCatalog} that a layout holds: the catalog's hash, and each field that
 * was removed and exists again.
 */
public final class RestoredFields {
  private RestoredFields() {}

  public static Layout addCatalog(Layout layout, ClassCatalog catalog, String catalogHash) {
    return layout.withClassHistory(
        new ClassHistory(
            catalogHash, /* isDeployedAfterSecondRelease= */ true, catalog.findRestoredFields()));
  }

  /** Returns the current fields that a version after {@code writtenVersion} had removed. */
  static StaleFields findStaleFields(Layout layout, int writtenVersion) {
    var namesByClass = new HashMap<String, Set<String>>();
    for (var fields : layout.classHistory().restoredFields().entrySet()) {
      fields
          .getValue()
          .forEach(
              (name, version) -> {
                if (version > writtenVersion) {
                  namesByClass.computeIfAbsent(fields.getKey(), _ -> new HashSet<>()).add(name);
                }
              });
    }
    return new StaleFields(namesByClass);
  }
}
