package dev.ebb.cli.sql;

import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.deploy.ContentStore;
import dev.ebb.deploy.SqlCompiler;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The text of a script, without a byte-order mark and with lines that end in LF. */
public record SqlScript(Path file, String text) {
  private static final int MAX_BYTES = 1 << 20;

  public static SqlScript readFile(Path file) throws IOException {
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw new ConfigurationException("the script " + file + " is not a readable file");
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw createRefusal(file, "the script is larger than the limit of 1 MiB");
      }
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return new SqlScript(file, text.replaceFirst("^\uFEFF", "").replaceAll("\r\n?", "\n"));
    } catch (CharacterCodingException _) {
      throw createRefusal(file, "the script is not in UTF-8");
    }
  }

  public String computeHash() {
    return ContentStore.computeHash(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the plan for a new cluster. */
  public byte[] compileFirstPlan() throws IOException {
    return compilePlan(null, 1).plan();
  }

  /** See {@link SqlCompiler#compileScript}. */
  public SqlCompiler.Result compilePlan(byte @Nullable [] currentPlan, int version)
      throws IOException {
    return SqlJars.callCompiler(
        compiler -> compiler.compileScript(file.toString(), text, currentPlan, version));
  }

  private static RuntimeException createRefusal(Path file, String cause) {
    return new SqlCompiler.RefusedScriptException(file + ":1:1: " + cause);
  }
}
