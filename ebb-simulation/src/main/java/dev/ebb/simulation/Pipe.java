package dev.ebb.simulation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One direction of a connection: frames in order, and then the end of the stream. */
final class Pipe {
  /** The receiving end. */
  interface Reader {
    void onFrame(byte[] frame);

    void onEnd();
  }

  private final Fabric fabric;
  private final Link link;

  /** What is in flight. An empty element is the end of the stream. */
  private final Deque<Optional<byte[]>> frames = new ArrayDeque<>();

  private @Nullable Reader reader;
  private long unreadBytes;

  Pipe(Fabric fabric, String sourceHost, String targetHost) {
    this.fabric = fabric;
    link = fabric.getLink(sourceHost, targetHost);
  }

  /** Starts the delivery, which includes what was written before. */
  void setReader(Reader newReader) {
    reader = newReader;
    frames.forEach(_ -> transmitNext(newReader));
  }

  boolean isLocal() {
    return link.sourceHost.equals(link.targetHost);
  }

  long getUnreadBytes() {
    return unreadBytes;
  }

  void markRead(byte[] frame) {
    unreadBytes -= frame.length;
  }

  void write(Object message, byte[] frame) {
    fabric.recordMessage(link, message, frame);
    unreadBytes += frame.length;
    add(Optional.of(frame));
  }

  void close() {
    add(Optional.empty());
  }

  /** Loses a random number of the last frames in flight. */
  void dropSuffix(RandomGenerator random) {
    for (int dropCount = random.nextInt(frames.size() + 1); dropCount > 0; dropCount--) {
      frames.removeLast();
    }
  }

  private void add(Optional<byte[]> frame) {
    frames.add(frame);
    if (reader != null) {
      transmitNext(reader);
    }
  }

  /** Each arrival takes the oldest frame, so random delays never reorder the stream. */
  private void transmitNext(Reader target) {
    link.transmit(
        () -> frames.isEmpty() ? 0 : frames.element().map(frame -> frame.length).orElse(0),
        () -> {
          if (!frames.isEmpty()) {
            frames.remove().ifPresentOrElse(target::onFrame, target::onEnd);
          }
        });
  }
}
