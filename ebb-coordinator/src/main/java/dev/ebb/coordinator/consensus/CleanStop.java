package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.io.ObjectStore.TaggedContent;
import dev.ebb.cluster.system.FileOperations;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries a {@link LocalWitness} through a reboot. A member that stops in order moves it to its
 * disk, with a nonce that it also writes to the object store. A start may use that witness only if
 * it is the first to replace the nonce, so a copy of the disk confirms nothing. Calls block.
 */
final class CleanStop {
  private static final Logger LOG = LoggerFactory.getLogger(CleanStop.class);
  private static final ObjectFormat<Content> FORMAT =
      new ObjectFormat<>("the record of a clean stop", 1, Content.class);

  record Content(String nonce, WitnessFile.Content witness) {}

  private final ObjectStore store;
  private final String objectName;
  private final Path file;

  /** Lets a retry recognize its own write, whose response was lost. */
  private final String claim = "claimed " + UUID.randomUUID();

  CleanStop(RatisConfig config, ObjectStore store) {
    this.store = store;
    objectName = "coordinators/" + config.self().value();
    file = config.directory().resolve("clean-stop");
  }

  /** Ratis must have stopped. After most failures, {@code witness} is still usable. */
  void moveToDisk(LocalWitness witness) throws IOException {
    var content = new Content(UUID.randomUUID().toString(), witness.getContent());
    if (content.witness().position() == null
        || !replaceObject(store.findTagged(objectName), content.nonce())) {
      return;
    }
    Path staged = Path.of(file + ".staged");
    FileOperations.writeAtomically(staged, FORMAT.encode(content));
    // A start from the local witness would leave the nonce valid, so both never exist at once.
    witness.retire();
    Files.move(staged, file, StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncFile(file.resolveSibling("."));
  }

  Optional<Content> loadContent() {
    try {
      return Files.exists(file)
          ? Optional.of(FORMAT.decode(Files.readAllBytes(file)))
          : Optional.empty();
    } catch (IOException failure) {
      LOG.warn("Ignoring {}: {}", file, failure.toString());
      return Optional.empty();
    }
  }

  /** Returns whether this process is the first to use {@code nonce}. Retry it after a failure. */
  boolean claimNonce(String nonce) throws IOException {
    if (!store.isInitialized()) {
      throw new IOException("--store is not an object store, or is not mounted");
    }
    Optional<TaggedContent> stored = store.findTagged(objectName);
    return hasText(stored, nonce) ? replaceObject(stored, claim) : hasText(stored, claim);
  }

  private boolean replaceObject(Optional<TaggedContent> expected, String text) throws IOException {
    String etag = expected.map(TaggedContent::etag).orElse(null);
    return store.putIfMatch(objectName, text.getBytes(StandardCharsets.UTF_8), etag).isPresent()
        || hasText(store.findTagged(objectName), text);
  }

  private static boolean hasText(Optional<TaggedContent> object, String text) {
    return object
        .map(found -> new String(found.content().toByteArray(), StandardCharsets.UTF_8))
        .filter(text::equals)
        .isPresent();
  }
}
