package dev.ebb.admin.topics;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * An HTTP producer, as {@code POST /producers} returns it: its id, a checksum, and a hash of its
 * cluster's id. The checksum catches an id that is made up, and that two clients might share.
 *
 * @param isFromOtherCluster whether another cluster, such as the source of a restore, has issued it
 */
record ProducerToken(long id, boolean isFromOtherCluster) {
  private static final int ID_DIGITS = 16;
  private static final int CHECKSUM_END = ID_DIGITS + 8;

  static String formatToken(long id, String clusterId) {
    String clusterHash = computeChecksum(clusterId);
    return formatId(id, clusterHash) + clusterHash;
  }

  static ProducerToken parseToken(String text, String clusterId) {
    if (text.matches("[0-7][0-9a-f]{31}")) {
      long id = HexFormat.fromHexDigitsToLong(text, 0, ID_DIGITS);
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
