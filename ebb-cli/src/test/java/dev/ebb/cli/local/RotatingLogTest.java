package dev.ebb.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotatingLogTest {
  @Test
  void keepsTheLatestFiles(@TempDir Path directory) throws IOException {
    var log = new RotatingLog(directory.resolve("node.log"), 6);
    for (int line = 10; line <= 30; line++) {
      log.appendLine(Integer.toString(line));
    }

    assertThat(directory.toFile().list()).hasSize(1 + RotatingLog.OLD_FILE_COUNT);
    assertThat(directory.resolve("node.log")).hasContent("30");
    assertThat(directory.resolve("node.log.1")).hasContent("28\n29");
    assertThat(directory.resolve("node.log.3")).hasContent("24\n25");
  }
}
