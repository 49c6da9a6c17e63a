package dev.ebb.admin.profile;

import dev.ebb.deploy.JarLoader;
import java.io.IOException;
import java.lang.reflect.AccessFlag;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedClassLoader;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedFrame;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordingFile;

/** Records this process with JFR. */
final class Profiler {
  private static final String SAMPLE_EVENT = "jdk.ExecutionSample";
  private static final Duration SAMPLE_PERIOD = Duration.ofMillis(10);

  /** A thread that waits has no execution samples, but a stage that waits occupies its core. */
  private static final List<String> WAIT_EVENTS =
      List.of("jdk.ThreadSleep", "jdk.ThreadPark", "jdk.JavaMonitorEnter", "jdk.JavaMonitorWait");

  private static final List<String> IO_EVENTS =
      List.of("jdk.SocketRead", "jdk.SocketWrite", "jdk.FileRead", "jdk.FileWrite");

  private Profiler() {}

  /** Blocks for {@code duration}. It uses {@code file} meanwhile. */
  static List<StackSample> recordSamples(Duration duration, Path file)
      throws IOException, InterruptedException {
    try (var recording = new Recording()) {
      recording.enable(SAMPLE_EVENT).withPeriod(SAMPLE_PERIOD);
      Stream.concat(WAIT_EVENTS.stream(), IO_EVENTS.stream())
          .forEach(
              name ->
                  recording.enable(name).withThreshold(Duration.ofNanos(200_000)).withStackTrace());
      recording.start();
      Thread.sleep(duration);
      recording.stop();
      recording.dump(file);
      return readSamples(file);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private static List<StackSample> readSamples(Path file) throws IOException {
    var nanosByStack = new HashMap<List<StackSample.Frame>, Long>();
    try (var events = new RecordingFile(file)) {
      while (events.hasMoreEvents()) {
        RecordedEvent event = events.readEvent();
        List<StackSample.Frame> frames = listFrames(event);
        if (event.getEventType().getName().equals(SAMPLE_EVENT)) {
          nanosByStack.merge(frames, SAMPLE_PERIOD.toNanos(), Long::sum);
        } else if (!frames.isEmpty()) {
          nanosByStack.merge(frames, event.getDuration().toNanos(), Long::sum);
        }
      }
    }
    return nanosByStack.entrySet().stream()
        .map(entry -> new StackSample(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static List<StackSample.Frame> listFrames(RecordedEvent event) {
    return event.getStackTrace() == null
        ? List.of()
        : event.getStackTrace().getFrames().reversed().stream()
            .map(RecordedFrame::getMethod)
            .filter(
                method ->
                    !method.isHidden() && (method.getModifiers() & AccessFlag.BRIDGE.mask()) == 0)
            .dropWhile(method -> !isOwn(method))
            .map(
                method ->
                    new StackSample.Frame(
                        method.getType().getName() + "." + method.getName(), isOwn(method)))
            .toList();
  }

  /** A connector's plugin has another type of loader, and counts for the engine. */
  private static boolean isOwn(RecordedMethod method) {
    RecordedClassLoader loader = method.getType().getClassLoader();
    return loader != null
        && loader.getType() != null
        && loader.getType().getName().equals(JarLoader.getClassLoaderType().getName());
  }
}
