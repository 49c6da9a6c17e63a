package dev.ebb.runtime.call;

import dev.ebb.api.Message;
import org.jspecify.annotations.Nullable;

/**
 * One call of user code.
 *
 * @param position names the call in every retry; see {@link RecordPositions}
 * @param keyText the start of the key's text form, or that of the message's key, or null
 * @param isKeyed whether the record has passed a {@code keyBy}
 */
public record Call(String stageName, @Nullable String keyText, long position, boolean isKeyed) {
  static final int MAX_KEY_LENGTH = 200;

  /** Describes the call of {@code site} on the {@code record} at {@code recordPosition}. */
  public static Call create(
      CallSite site,
      String stageName,
      @Nullable String keyText,
      @Nullable Object record,
      long recordPosition) {
    String shownKey =
        keyText == null && record instanceof Message message && message.key() != null
            ? message.key().decodeUtf8()
            : keyText;
    return new Call(
        stageName,
        shownKey == null ? null : UserCode.truncateText(shownKey, MAX_KEY_LENGTH),
        RecordPositions.derivePosition(recordPosition, site.getSiteId()),
        keyText != null);
  }

  @Override
  public String toString() {
    return "stage '"
        + stageName
        + (keyText == null ? "' without a key" : "' with key '" + keyText + "'");
  }
}
