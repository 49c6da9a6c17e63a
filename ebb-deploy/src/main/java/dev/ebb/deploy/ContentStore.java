package dev.ebb.deploy;

import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.Deployment;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/** Stores jars, parameter files and earlier deployments under their hashes. Calls block. */
public record ContentStore(ObjectStore objects) {
  private static final String PREFIX = "content/";

  public static String computeHash(byte[] content) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }

  /** Returns the hash of {@code content}. */
  public String putContent(byte[] content) throws IOException {
    String hash = computeHash(content);
    objects.put(PREFIX + hash, content);
    return hash;
  }

  public byte[] getContent(String hash) throws IOException {
    byte[] content = objects.get(PREFIX + hash);
    if (!computeHash(content).equals(hash)) {
      throw new IOException("object " + PREFIX + hash + " does not match its hash");
    }
    return content;
  }

  public List<String> listHashes() throws IOException {
    return objects.listObjects(PREFIX).stream()
        .map(name -> name.substring(PREFIX.length()))
        .toList();
  }

  public void copyContent(String hash, ObjectStore target) throws IOException {
    target.put(PREFIX + hash, getContent(hash));
  }

  /**
   * Returns {@code version} of the pipeline, which is {@code latest} or one of its predecessors.
   */
  Deployment getDeployment(Deployment latest, int version) throws IOException {
    Deployment deployment = latest;
    while (deployment.getVersion() != version) {
      if (deployment.previousHash() == null) {
        throw new IOException(
            "version " + version + " does not precede version " + latest.getVersion());
      }
      deployment = Deployment.CODEC.fromByteArray(getContent(deployment.previousHash()));
    }
    return deployment;
  }
}
