package dev.ebb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cli.config.ConfigFile;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ParseResult;

class ConfigFileTest {
  private static final String CONTENT =
      """
      # A comment.
      id: 4
      data: /var/lib/ebb
      roles: [worker]
      standby: true
      no-chaining: false
      coordinators:
        1: 127.0.0.1:7400
      param:
        version: 1.10
        mode: a=b, c
      cpus: 0-3
      """;

  @TempDir private Path directory;

  @Test
  void givesTheSameOptionsHoweverTheFileWasSaved() throws IOException {
    List<String> expected = expandArguments(CONTENT);

    assertThat(expected).contains("--id=4", "--param=version=1.10").noneMatch("--cpus=0-3"::equals);
    assertThat(expandArguments(CONTENT.replace("\n", "\r\n"))).isEqualTo(expected);
    assertThat(expandArguments("\uFEFF" + CONTENT)).isEqualTo(expected);
    assertThat(expandArguments("\n" + CONTENT.replace("\n", "\n  \n\n"))).isEqualTo(expected);
  }

  @Test
  void namesAnotherEncodingAsTheCause() throws IOException {
    Path file = Files.write(directory.resolve("ebb.yaml"), "zone: Zürich".getBytes("windows-1252"));

    assertThatThrownBy(
            () ->
                ConfigFile.expandArguments(
                    List.of("node", "--config=" + file), Main::createCommandLine))
        .hasMessageEndingWith("ebb.yaml: its encoding is not UTF-8; save it as UTF-8");
  }

  @Test
  void letsTheCommandLineOverrideAKeyOrOneEntryOfAMap() throws IOException {
    List<String> arguments = expandArguments(CONTENT, "--id=5", "--param=version=2");
    ParseResult node =
        Main.createCommandLine().parseArgs(arguments.toArray(String[]::new)).subcommand();

    assertThat(node.matchedOptionValue("--id", 0)).isEqualTo(5);
    assertThat(node.matchedOptionValue("--standby", false)).isTrue();
    assertThat(node.matchedOptionValue("--no-chaining", true)).isFalse();
    assertThat(node.matchedOptionValue("--param", Map.<String, String>of()))
        .isEqualTo(Map.of("version", "2", "mode", "a=b, c"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          max_workers: 4         | unknown key 'max_workers'; similar keys: max-workers
          config: other.yaml     | unknown key 'config'
          max-workers: many      | '--max-workers': 'many' is not an int
          latency-limit: 300     | '300' is not a duration
          cpus: 3-1              | is descending
          standby: maybe         | 'maybe' is not a boolean
          port: [1, 2]           | should be specified only once
          coordinators: {1: a}   | is not of the form host:port
          id: 5                  | the key 'id' is repeated
          zone:                  | the value of 'zone' is missing
          param: {a: {b: c}}     | the value of 'param' is nested too deeply
          zone: a: b             | invalid YAML
          """)
  void namesTheLineAndTheCause(String line, String expectedMessage) {
    assertThatThrownBy(() -> expandArguments("id: 4\n\n" + line + "\n"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("ebb.yaml:3: ", expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[", "{a: ", "- "})
  void namesTheLineOfADeeplyNestedValue(String opening) {
    assertThatThrownBy(() -> expandArguments("id: 4\nparam:\n  " + opening.repeat(200_000)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("ebb.yaml:3: ", "nested too deeply");
  }

  private List<String> expandArguments(String content, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("ebb.yaml"), content);
    var arguments = new ArrayList<>(List.of("node", "--config", file.toString()));
    arguments.addAll(List.of(options));
    return ConfigFile.expandArguments(arguments, Main::createCommandLine);
  }
}
