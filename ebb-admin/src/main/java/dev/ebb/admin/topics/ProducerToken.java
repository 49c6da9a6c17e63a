package dev.ebb.admin.topics;

import dev.ebb.worker.topic.ProducerBatch;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP producer, as {@code POST /producers} returns it: its id, a checksum, and a hash of its
 * cluster's id. The checksum catches an id that is made up, and that two clients might share.
 *
 * @param isFromOtherCluster whether another cluster, such as the source of a restore, has issued it
 */
record ProducerToken(long id, boolean isFromOtherCluster) {
  private static final Pattern FORMAT = Pattern.compile("[0-7][0-9a-f]{31}");
  private static final int ID_DIGITS = 16;
  private static final int CHECKSUM_END = ID_DIGITS + 8;

  static String formatToken(long id, String clusterId) {
    String clusterHash = computeChecksum(clusterId);
    return formatId(id, clusterHash) + clusterHash;
  }

  /** Returns the unverified id in {@code text}, or else {@link ProducerBatch#NO_PRODUCER_ID}. */
  static long peekId(@Nullable String text) {
    return text != null && FORMAT.matcher(text).matches()
        ? HexFormat.fromHexDigitsToLong(text, 0, ID_DIGITS)
        : ProducerBatch.NO_PRODUCER_ID;
  }

  static ProducerToken parseToken(String text, String clusterId) {
    long id = peekId(text);
    if (id != ProducerBatch.NO_PRODUCER_ID) {
      String clusterHash = text.substring(CHECKSUM_END);
      if (text.startsWith(formatId(id, clusterHash))) {
        return new ProducerToken(id, !clusterHash.equals(computeChecksum(clusterId)));
      }
    }
    throw TopicRoutes.createInvalid("producer '" + text + "' is not from POST /producers");
  }

  private static String formatId(long id, String salt) {
    return HexFormat.of().toHexDigits(id) + computeChecksum(salt + id);
  }

  private static String computeChecksum(String text) {
    var crc = new CRC32C();
    crc.update(text.getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().toHexDigits((int) crc.getValue());
  }
}
