package dev.ebb.cluster.security;

import dev.ebb.cluster.io.ReadFailures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Creates and reads node secrets and tokens. No error message quotes one. */
public final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int SECRET_BYTES = 32;

  private Secrets() {}

  public static String createSecret() {
    return HexFormat.of().formatHex(createRandomBytes(SECRET_BYTES));
  }

  public static byte[] createRandomBytes(int byteCount) {
    var bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  /** Returns the secret that is the whole content of {@code file}. */
  public static String readSecret(Path file) throws IOException {
    String secret = readText(file).strip();
    checkSecret(file.toString(), secret);
    return secret;
  }

  /** Returns the content of {@code file}, without a byte-order mark. */
  static String readText(Path file) throws IOException {
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (IOException failure) {
      throw new IOException(
          "cannot read " + file + ": " + ReadFailures.describeCause(failure), failure);
    }
  }

  /** Failed attempts are not rate-limited, so a secret must be too long to guess. */
  static void checkSecret(String description, String secret) {
    if (!secret.matches("[\\w+/=.-]{32,256}")) {
      throw new IllegalArgumentException(
          description + " must be 32 to 256 letters, digits or characters of '_+/=.-'");
    }
  }
}
