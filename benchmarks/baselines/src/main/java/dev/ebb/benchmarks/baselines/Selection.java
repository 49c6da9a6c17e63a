package dev.ebb.benchmarks.baselines;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Properties;

/**
 * The content of the selection file, in the format of {@link Properties}.
 *
 * @param id appears in the plan's reason, which tells that the selection is in force
 * @param workerCount a fixed count, or 0 to leave it to the planner
 * @param flushMs a fixed flush interval, or 0 to leave it to the planner
 * @param offeredRate the producers' rate, for planners that assume to know it, or 0
 */
record Selection(String id, String planner, int workerCount, int flushMs, double offeredRate) {
  private static Properties readProperties(Path file) {
    var properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    } catch (NoSuchFileException _) {
      // The defaults hold until the file is written.
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the selection file " + file, e);
    }
    return properties;
  }

  /** Returns whether {@code file} asks for a {@link Recording}. */
  static boolean isRecording(Path file) {
    return Boolean.parseBoolean(readProperties(file).getProperty("record"));
  }

  static Selection read(Path file) {
    Properties properties = readProperties(file);
    return new Selection(
        properties.getProperty("id", "0"),
        properties.getProperty("planner", Planners.EBB),
        Integer.parseInt(properties.getProperty("workers", "0")),
        Integer.parseInt(properties.getProperty("flush_ms", "0")),
        Double.parseDouble(properties.getProperty("rate", "0")));
  }

  /**
   * Returns whether both select Ebb's planner at a fixed count, which keeps what it has learned.
   */
  boolean continuesFrom(Selection previous) {
    return planner.equals(Planners.EBB)
        && previous.planner.equals(planner)
        && workerCount > 0
        && previous.workerCount > 0;
  }
}
