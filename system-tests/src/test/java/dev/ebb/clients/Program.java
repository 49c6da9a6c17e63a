package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A child process whose output goes to files. */
final class Program implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final List<String> command;
  private final Path outputFile;
  private final Path errorFile;
  private final Process process;
  private final PrintWriter input;

  Program(List<String> command, Path directory) {
    this.command = command;
    try {
      outputFile = Files.createTempFile(directory, "output", ".txt");
      errorFile = Files.createTempFile(directory, "error", ".txt");
      process =
          new ProcessBuilder(command)
              .redirectOutput(outputFile.toFile())
              .redirectError(errorFile.toFile())
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    input = new PrintWriter(process.getOutputStream(), true, StandardCharsets.UTF_8);
  }

  void writeLine(String line) {
    input.println(line);
  }

  /** Returns the complete lines so far. */
  List<String> readLines() {
    String output = readFile(outputFile);
    return output.substring(0, output.lastIndexOf('\n') + 1).lines().toList();
  }

  String readErrors() {
    return readFile(errorFile);
  }

  /** Closes the input, and waits for the exit. */
  Program awaitExit(int expectedCode) throws InterruptedException {
    assertThat(awaitExitCode()).as(this::toString).isEqualTo(expectedCode);
    return this;
  }

  int awaitExitCode() throws InterruptedException {
    input.close();
    assertThat(process.waitFor(TIMEOUT)).as(this::toString).isTrue();
    return process.exitValue();
  }

  /** Sends SIGTERM, and waits for the exit. */
  void stop() throws InterruptedException {
    process.destroy();
    assertThat(process.waitFor(TIMEOUT)).as(this::toString).isTrue();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public String toString() {
    String errors = readErrors();
    return command.stream().filter(argument -> argument.length() < 200).toList()
        + "\n"
        + errors.substring(Math.max(0, errors.length() - 3000));
  }

  private static String readFile(Path file) {
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
