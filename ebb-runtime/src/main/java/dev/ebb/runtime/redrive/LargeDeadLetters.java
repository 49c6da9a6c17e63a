package dev.ebb.runtime.redrive;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.TaskState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Keeps the dead letters that are too large for their topic in the task's store, until they are
 * replayed or discarded. The topic has an excerpt with the same id.
 */
public final class LargeDeadLetters {
  public static final String TABLE_NAME = "large-dead-letters/";

  /** The {@link RedriveHeader#input} of an excerpt. */
  public static final String INPUT = "large dead letter";

  private static final int CHUNK_BYTES = 4 << 20;
  private static final int CHUNK_COUNT_INDEX = -1;

  private record Content(RedriveHeader.Id id, byte[] encoded) {}

  private final TaskState state;
  private final List<Content> unstoredContents = new ArrayList<>();

  /** What {@link #expandExcerpt} has so far, so that a wait for the store does not restart it. */
  private final List<byte[]> loadedChunks = new ArrayList<>();

  public LargeDeadLetters(TaskState state) {
    this.state = state;
  }

  /** {@code encoded} is a dead letter in the form of {@link Message#CODEC}. */
  public void addDeadLetter(RedriveHeader.Id id, byte[] encoded) {
    unstoredContents.add(new Content(id, encoded));
  }

  /** Moves the added dead letters from the heap to the store. Call it between transactions. */
  public void storeDeadLetters() {
    while (!unstoredContents.isEmpty()) {
      Content content = unstoredContents.removeFirst();
      int chunkCount = Math.ceilDiv(content.encoded.length, CHUNK_BYTES);
      for (int index = 0; index < chunkCount; index++) {
        int offset = index * CHUNK_BYTES;
        int length = Math.min(CHUNK_BYTES, content.encoded.length - offset);
        selectEntry(content.id, index).putRaw(new Bytes(content.encoded, offset, length));
      }
      selectEntry(content.id, CHUNK_COUNT_INDEX).put(Codecs.INT, chunkCount);
      state.getStore().commit();
    }
  }

  /**
   * Returns the stored dead letter with the id of {@code deadLetter}, or else that itself. Call it
   * again with the same argument after a {@link dev.ebb.state.StateUnavailableException}.
   */
  public Message expandExcerpt(Message deadLetter, RedriveHeader.Id id) {
    int chunkCount = countChunks(id);
    if (chunkCount == 0) {
      return deadLetter;
    }
    while (loadedChunks.size() < chunkCount) {
      loadedChunks.add(Objects.requireNonNull(selectEntry(id, loadedChunks.size()).getRaw()));
    }
    var encoded = new Encoder();
    loadedChunks.forEach(chunk -> encoded.writeRaw(chunk, 0, chunk.length));
    loadedChunks.clear();
    return Message.CODEC.decode(new Decoder(encoded.asBytes()));
  }

  /** Changes nothing if a read misses. The caller must commit. */
  public void removeDeadLetter(RedriveHeader.Id id) {
    int chunkCount = countChunks(id);
    for (int index = CHUNK_COUNT_INDEX; chunkCount > 0 && index < chunkCount; index++) {
      selectEntry(id, index).remove();
    }
  }

  private int countChunks(RedriveHeader.Id id) {
    return state.getTable(TABLE_NAME).exists()
        ? selectEntry(id, CHUNK_COUNT_INDEX).getOrDefault(Codecs.INT, 0)
        : 0;
  }

  private TaskState selectEntry(RedriveHeader.Id id, int index) {
    Encoder key = state.beginKey(state.openTable(TABLE_NAME));
    RedriveHeader.Id.CODEC.encode(id, key);
    Codecs.INT.encode(index, key);
    return state;
  }
}
