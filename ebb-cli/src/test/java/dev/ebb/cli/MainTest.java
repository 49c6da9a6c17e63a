package dev.ebb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          local --pipeline fleet                                  | Missing required option: '--data
          local --data d --workers 2 --max-workers 4              | --workers excludes
          local --data d --min-workers 5 --max-workers 4          | --min-workers 5 exceeds
          local --data d --workers 0                              | at least 1, but is 0
          local --data d --port 70000                             | --port must be in 1..65535
          local --data d --cpus 3-1                               | is descending
          local --data d --memory much                            | 'much' is not a size
          local --data d --provision-delay 10                     | '10' is not a duration
          node --id 1 --data d --coordinators 1=localhost         | is not of the form host:port
          node --id 1 --data d --coordinators 1=localhost:1       | --roles must include coordinator
          node --id 2 --data d --coordinators 1=a:1 --bind 0.0.0.0 | needs --advertise
          connect rewind s --to 9999-01-01T00:00:00Z --url http://127.0.0.1:1 | must not be in the future
          scale none                                              | neither a positive number
          status --url localhost:8080                             | is not of the form http://
          status --url http://127.0.0.1:80800                     | is not of the form http://
          """)
  void explainsAnInvalidCommandLine(String commandLine, String expectedMessage) {
    PrintStream originalError = System.err;
    var error = new ByteArrayOutputStream();
    System.setErr(new PrintStream(error, true, StandardCharsets.UTF_8));
    try {
      assertThat(Main.createCommandLine().execute(commandLine.split(" "))).isEqualTo(2);
    } finally {
      System.setErr(originalError);
    }
    assertThat(error.toString(StandardCharsets.UTF_8))
        .startsWith("ebb: ")
        .contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "dep, deploy",
    "create-, create-aot-cache",
    "connect si, sink",
    "deploy --dry, --dry-run"
  })
  void completesWordsInBash(String words, String expected) throws IOException {
    var script = new StringWriter();
    Main.createCommandLine().setOut(new PrintWriter(script)).execute("completion");
    Process bash = new ProcessBuilder("bash").start();
    try (var input = bash.outputWriter()) {
      input.write(
          script
              + """
              COMP_LINE='ebb %s'; COMP_WORDS=($COMP_LINE); COMP_CWORD=$((${#COMP_WORDS[@]} - 1))
              _complete_ebb; echo "${COMPREPLY[@]}"
              """
                  .formatted(words));
    }
    try (var output = bash.inputReader()) {
      assertThat(output.readLine()).isEqualTo(expected);
    }
  }
}
