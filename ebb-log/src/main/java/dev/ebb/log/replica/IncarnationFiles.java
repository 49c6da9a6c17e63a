package dev.ebb.log.replica;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.Disk;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the incarnations that have used a disk, so that a recovery can tell a disk without segments
 * from one that has lost them. The files are empty, and so fit on a full disk. Calls block.
 */
final class IncarnationFiles {
  private static final Logger LOG = LoggerFactory.getLogger(IncarnationFiles.class);

  private static final String PREFIX = "incarnation-";
  private static final Pattern NAME = Pattern.compile(PREFIX + "\\d{10}-\\p{XDigit}{16}");
  private static final int SEQUENCE_END = PREFIX.length() + 10;
  private static final int MAX_FILE_COUNT = 64;

  private final Disk disk;

  IncarnationFiles(Disk disk) {
    this.disk = disk;
  }

  /** After a failure, a recovery takes the disk for a lost one, which is safe. */
  void addIncarnation(Incarnation incarnation) {
    try {
      List<String> names = listNames();
      long sequence =
          names.isEmpty() ? 0 : Long.parseLong(names.getLast(), PREFIX.length(), SEQUENCE_END, 10);
      disk.open(
              String.format(
                  Locale.ROOT, "%s%010d-%016x", PREFIX, sequence + 1, incarnation.token()))
          .close();
      for (String name : names.reversed().stream().skip(MAX_FILE_COUNT - 1).toList()) {
        disk.delete(name);
      }
      disk.syncDirectory();
    } catch (IOException failure) {
      LOG.warn("Cannot record {} on the log's disk: {}", incarnation, failure.toString());
    }
  }

  /** Returns the tokens of the latest incarnations. */
  List<Long> listTokens() throws IOException {
    return listNames().stream()
        .map(name -> HexFormat.fromHexDigitsToLong(name, SEQUENCE_END + 1, name.length()))
        .toList();
  }

  private List<String> listNames() throws IOException {
    return disk.listFiles().stream().filter(NAME.asMatchPredicate()).sorted().toList();
  }
}
