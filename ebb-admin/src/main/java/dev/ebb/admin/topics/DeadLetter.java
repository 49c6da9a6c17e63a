package dev.ebb.admin.topics;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Schema;
import dev.ebb.runtime.redrive.DeadLetterState;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.runtime.schema.Schemas;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A record of the dead-letter topic. */
public record DeadLetter(int partition, long offset, Message message) {
  /** What {@code ebb dead-letters} prints. */
  public record View(
      String id,
      String time,
      String stage,
      @Nullable Object key,
      @Nullable Object record,
      String error,
      List<String> stack,
      boolean replayable,
      String state) {}

  public String getId() {
    return partition + ":" + offset;
  }

  public boolean isReplayable() {
    return RedriveHeader.find(message).isPresent();
  }

  /** Returns what a replay sends, or nothing if no stage can take the record. */
  public Optional<Message> createReplay(@Nullable Integer stateChoice) {
    return RedriveHeader.find(message)
        .map(
            header ->
                header.withStateChoice(stateChoice).appendTo(header.removeFailureHeaders(message)));
  }

  /**
   * Returns the last header {@code name}, since the record's own come first, or an empty string.
   */
  public String getHeader(String name) {
    return message.headers().reversed().stream()
        .filter(header -> header.name().equals(name))
        .findFirst()
        .map(Message.Header::value)
        .map(Bytes::decodeUtf8)
        .orElse("");
  }

  public View createView(DeadLetterState state, boolean isReplayable) {
    return new View(
        getId(),
        Instant.ofEpochMilli(message.timestampMs()).toString(),
        getHeader("stage"),
        message.key() == null ? null : JsonRenderer.renderBytes(message.key()),
        message.value() == null ? null : renderRecord(message.value()),
        getHeader("error"),
        getHeader("stack").lines().toList(),
        isReplayable,
        state.name().toLowerCase(Locale.ROOT));
  }

  private @Nullable Object renderRecord(Bytes value) {
    Schema schema = RedriveHeader.find(message).map(RedriveHeader::schema).orElse(null);
    return schema == null || Schemas.listParts(schema).anyMatch(Schema.Opaque.class::isInstance)
        ? JsonRenderer.renderBytes(value)
        : JsonRenderer.renderRecord(schema, value);
  }
}
