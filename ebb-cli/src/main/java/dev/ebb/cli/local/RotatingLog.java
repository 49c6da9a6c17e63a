package dev.ebb.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** A log file that is renamed to {@code NAME.1}, and so on, when it is full. */
final class RotatingLog {
  static final int OLD_FILE_COUNT = 3;

  private final Path file;
  private final long maxBytes;

  RotatingLog(Path file, long maxBytes) {
    this.file = file;
    this.maxBytes = maxBytes;
  }

  void appendLine(String line) throws IOException {
    if (Files.exists(file) && Files.size(file) >= maxBytes) {
      rotateFiles();
    }
    Files.writeString(file, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  private void rotateFiles() throws IOException {
    for (int age = OLD_FILE_COUNT - 1; age >= 0; age--) {
      if (Files.exists(getFile(age))) {
        Files.move(getFile(age), getFile(age + 1), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private Path getFile(int age) {
    return age == 0 ? file : file.resolveSibling(file.getFileName() + "." + age);
  }
}
