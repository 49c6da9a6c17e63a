package dev.ebb.coordinator.timeline;

import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectStore;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Pages, as objects named {@code timeline/<day in UTC>/<page id>-<revision>}. Calls block. */
record PageStore(ObjectStore objectStore) {
  private static final String PREFIX = "timeline/";
  private static final ObjectFormat<Page> FORMAT =
      new ObjectFormat<>(
          "a page of the history",
          2,
          Page.class,
          Map.of(1, new RevisionCodec<>(Page.class, Revision.V3)::decode));

  void writePage(Page page, long revision) throws IOException {
    objectStore.put(formatName(page, revision), FORMAT.encode(page));
  }

  void deletePage(Page page, long revision) throws IOException {
    objectStore.delete(formatName(page, revision));
  }

  /**
   * Returns the latest revision of each page of {@code day}, except those in {@code excludedIds}.
   */
  List<Page> readPages(LocalDate day, Set<Long> excludedIds) throws IOException {
    String prefix = PREFIX + day + "/";
    var namesById = new TreeMap<Long, String>();
    for (String name : new TreeSet<>(objectStore.listObjects(prefix))) {
      namesById.put(
          HexFormat.fromHexDigitsToLong(name, prefix.length(), name.lastIndexOf('-')), name);
    }
    namesById.keySet().removeAll(excludedIds);
    var pages = new ArrayList<Page>();
    for (String name : namesById.values()) {
      pages.add(FORMAT.decode(objectStore.get(name)));
    }
    return pages;
  }

  /** Counts the days that have pages, so that a clock that jumps ahead deletes at most one. */
  void retainLatestDays(int dayCount) throws IOException {
    TreeMap<String, List<String>> namesByDay =
        objectStore.listObjects(PREFIX).stream()
            .collect(
                Collectors.groupingBy(
                    name -> name.substring(0, name.lastIndexOf('/')),
                    TreeMap::new,
                    Collectors.toList()));
    while (namesByDay.size() > dayCount) {
      for (String name : namesByDay.pollFirstEntry().getValue()) {
        objectStore.delete(name);
      }
    }
  }

  private static String formatName(Page page, long revision) {
    return "%s%s/%016x-%016x".formatted(PREFIX, Page.toDay(page.startMs()), page.id(), revision);
  }
}
