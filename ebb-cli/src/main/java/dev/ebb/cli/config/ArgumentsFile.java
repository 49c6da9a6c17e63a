package dev.ebb.cli.config;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/**
 * Passes options to a child process in a private file, since every user can read a command line.
 */
public final class ArgumentsFile {
  private static final String OPTION_PREFIX = "--arguments-file=";
  private static final Codec<List<String>> CODEC = Codecs.ofList(Codecs.STRING);

  /** Stands for the result of {@link #encodeArguments}, which a child reads from a pipe. */
  public static final String STANDARD_INPUT_ARGUMENT = OPTION_PREFIX + "/dev/stdin";

  private ArgumentsFile() {}

  /** Replaces {@code file}, and returns the argument that stands for {@code arguments}. */
  public static String writeArguments(Path file, List<String> arguments) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.write(file, encodeArguments(arguments));
    return OPTION_PREFIX + file;
  }

  public static byte[] encodeArguments(List<String> arguments) {
    return CODEC.toByteArray(arguments);
  }

  /** Replaces each result of {@link #writeArguments} in {@code arguments} by its file's content. */
  public static List<String> expandArguments(List<String> arguments) {
    return arguments.stream().flatMap(ArgumentsFile::expandArgument).toList();
  }

  private static Stream<String> expandArgument(String argument) {
    if (!argument.startsWith(OPTION_PREFIX)) {
      return Stream.of(argument);
    }
    Path file = Path.of(argument.substring(OPTION_PREFIX.length()));
    try {
      return CODEC.fromByteArray(Files.readAllBytes(file)).stream();
    } catch (IOException failure) {
      throw new ConfigurationException("cannot read " + file + ": " + failure, failure);
    }
  }
}
