package dev.ebb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.ParseResult;

class NestedCommandsTest {
  private static final String URL = "http://127.0.0.1:18080";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "dead-letters, replay --all",
    "sources, retire in orders",
    "state, get sum alice",
    "connect, source in --kafka 127.0.0.1:19092 --kafka-topic orders"
  })
  void takesOptionsBeforeAndAfterTheNestedName(String parent, String nested) throws IOException {
    for (String option : List.of("--url " + URL, "--url=" + URL, "--config " + writeConfig())) {
      for (String line : List.of(option + " " + nested, nested + " " + option)) {
        assertThat(parseLine(parent + " " + line).<URI>matchedOptionValue("--url", null))
            .as(line)
            .hasToString(URL);
      }
    }
  }

  @Test
  void replaysOnlyTheDeadLettersThatTheParentsOptionsChoose() {
    assertThat(parseLine("dead-letters --stage sum replay --all").matchedOptionValue("--stage", ""))
        .isEqualTo("sum");
  }

  @ParameterizedTest
  @CsvSource({"dead-letters", "dead-letters replay --all"})
  void doesNotChooseDeadLettersByTheIdOfANode(String command) throws IOException {
    assertThat(
            parseLine(command + " --config " + writeConfig()).matchedOptionValue("--id", Set.of()))
        .isEmpty();
  }

  @Test
  void createsCredentialsWithAConfigurationFile() throws IOException {
    Path root = directory.resolve("credentials");
    String line = "credentials create " + root + " --no-tls --config " + writeConfig();
    assertThat(Main.runCommand(List.of(line.split(" ")))).isZero();
    assertThat(root).isNotEmptyDirectory();
  }

  private Path writeConfig() throws IOException {
    return Files.writeString(directory.resolve("ebb.yaml"), "id: 4\nurl: " + URL);
  }

  private static ParseResult parseLine(String line) {
    CommandLine root = Main.createCommandLine();
    List<String> arguments = Main.expandArguments(List.of(line.split(" ")), root);
    return root.parseArgs(arguments.toArray(String[]::new))
        .asCommandLineList()
        .getLast()
        .getParseResult();
  }
}
