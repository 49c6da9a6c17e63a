package dev.ebb.cluster.io;

import dev.ebb.api.codec.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Durable storage that all nodes share. Calls block, and any thread may make them. An object
 * appears whole or not at all, and only {@link #putIfMatch} changes one. Reading an absent one
 * throws {@link java.nio.file.NoSuchFileException}.
 */
public interface ObjectStore {
  /** An object's content, and its entity tag, which differs from that of any other content. */
  record TaggedContent(Bytes content, String etag) {
    /** Derives the entity tag from the content's MD5, as S3 does. */
    public static TaggedContent tagWithHash(byte[] content) {
      return new TaggedContent(Bytes.wrap(content), UUID.nameUUIDFromBytes(content).toString());
    }
  }

  /**
   * Creates the store unless it exists. Only the first writer of a new cluster or backup may call
   * it: to all others, an absent store is an outage.
   */
  default void initialize() throws IOException {}

  default boolean isInitialized() {
    return true;
  }

  /** Returns what calls are waiting for before they can send their requests, if anything. */
  default Optional<String> describeWait() {
    return Optional.empty();
  }

  /** Stores {@code content} durably under {@code name}, whose parts are separated by slashes. */
  void put(String name, byte[] content) throws IOException;

  /**
   * Like {@link #put}, but only if the object has {@code expectedEtag}, or is absent if that is
   * null. It is atomic with respect to other calls of this method, in any process.
   *
   * @return the new entity tag, or nothing if the precondition has failed. The cause may be this
   *     call's own first attempt, whose response was lost, so read the object to tell.
   */
  Optional<String> putIfMatch(String name, byte[] content, @Nullable String expectedEtag)
      throws IOException;

  /** Returns nothing if the object is absent. */
  Optional<TaggedContent> findTagged(String name) throws IOException;

  /** Stores {@code content} unless {@code name} exists, and returns what the object then holds. */
  default byte[] putIfAbsent(String name, byte[] content) throws IOException {
    return putIfMatch(name, content, null).isPresent() ? content : get(name);
  }

  /** Stores the whole of {@code file} durably under {@code name}. */
  default void upload(String name, ReadableFile file) throws IOException {
    upload(name, file, _ -> {});
  }

  /** Passes the size of each chunk to {@code pacer}, which may block, before it sends the chunk. */
  void upload(String name, ReadableFile file, IntConsumer pacer) throws IOException;

  byte[] get(String name) throws IOException;

  /** Fills {@code target} from {@code position} of the object. */
  void read(String name, ByteBuffer target, long position) throws IOException;

  /** Reads a short range without blocking. Call it on {@code loop}. */
  default CompletableFuture<byte[]> startRead(EventLoop loop, ObjectRange range) {
    return loop.offload(() -> range.readContent(this));
  }

  /**
   * Returns the full names of the objects under {@code prefix}, which is empty or ends with a
   * slash.
   */
  List<String> listObjects(String prefix) throws IOException;

  /** Deletes {@code name} if it exists. */
  void delete(String name) throws IOException;
}
