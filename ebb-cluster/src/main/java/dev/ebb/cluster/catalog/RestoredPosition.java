package dev.ebb.cluster.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where a sink was at a backup, by the offsets that its target has. The entries of its restored
 * group have it as metadata, such as {@code 100 0=60 1=40 lost}, and share the list of offsets.
 *
 * @param identity see {@link SinkGroups#identifyCommittedOffsets}
 * @param oldOffsets null if the list was too long, or if an earlier release has renumbered them
 * @param hasLoss whether retention had deleted records after them
 */
public record RestoredPosition(
    String identity, @Nullable Map<Integer, Long> oldOffsets, boolean hasLoss) {
  private static final String LOSS_MARKER = " lost";
  private static final Pattern OFFSET = Pattern.compile(" (\\d{1,9})=(\\d{1,18})");

  /** Keeps an entry within the 4,096 characters that a client may commit. */
  private static final int MAX_LIST_LENGTH = 4000;

  public static RestoredPosition decode(GroupRecord group) {
    String identity = "";
    boolean hasLoss = false;
    var listed = new HashMap<Integer, Long>();
    for (CommittedOffset entry : group.offsets()) {
      identity = entry.metadata().split(" ", 2)[0];
      hasLoss |= entry.metadata().endsWith(LOSS_MARKER);
      for (Matcher matcher = OFFSET.matcher(entry.metadata()); matcher.find(); ) {
        listed.put(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)));
      }
    }
    for (Map<Integer, Long> offsets : List.of(indexOffsets(group.offsets()), listed)) {
      if (SinkGroups.identifyCommittedOffsets(offsets).equals(identity)) {
        return new RestoredPosition(identity, offsets, hasLoss);
      }
    }
    return new RestoredPosition(identity, null, hasLoss);
  }

  public RestoredPosition withLoss() {
    return new RestoredPosition(identity, oldOffsets, /* hasLoss= */ true);
  }

  /** Returns the entries of {@code newOffsets} with this position as their metadata. */
  public List<CommittedOffset> encode(List<CommittedOffset> newOffsets) {
    Map<Integer, String> listsByIndex =
        oldOffsets == null || newOffsets.isEmpty() || !isRenumbered(newOffsets)
            ? Map.of()
            : oldOffsets.entrySet().stream()
                .collect(
                    Collectors.groupingBy(
                        old -> old.getKey() % newOffsets.size(),
                        Collectors.mapping(
                            old -> " " + old.getKey() + "=" + old.getValue(),
                            Collectors.joining())));
    var entries = new ArrayList<CommittedOffset>();
    for (CommittedOffset entry : newOffsets) {
      String list = listsByIndex.getOrDefault(entries.size(), "");
      String metadata =
          identity + (list.length() > MAX_LIST_LENGTH ? "" : list) + (hasLoss ? LOSS_MARKER : "");
      entries.add(new CommittedOffset(entry.topic(), entry.partition(), entry.offset(), metadata));
    }
    return entries;
  }

  /** Returns whether {@code entries} differ from the offsets that the target had confirmed. */
  public boolean isRenumbered(List<CommittedOffset> entries) {
    return !hasIdentityOf(indexOffsets(entries));
  }

  /** Unless the target {@link #mayLackRecords}, this means that it is exactly here. */
  public boolean hasIdentityOf(Map<Integer, Long> offsets) {
    return SinkGroups.identifyCommittedOffsets(offsets).equals(identity);
  }

  /** Returns false if a target at {@code offsets} has all records before this position. */
  public boolean mayLackRecords(Map<Integer, Long> offsets) {
    return oldOffsets == null
        ? !hasIdentityOf(offsets)
        : oldOffsets.entrySet().stream()
            .anyMatch(old -> offsets.getOrDefault(old.getKey(), 0L) < old.getValue());
  }

  private static Map<Integer, Long> indexOffsets(List<CommittedOffset> entries) {
    return entries.stream()
        .collect(Collectors.toMap(CommittedOffset::partition, CommittedOffset::offset));
  }
}
