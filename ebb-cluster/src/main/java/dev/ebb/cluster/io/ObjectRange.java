package dev.ebb.cluster.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code length} bytes from {@code position} of the object {@code name}. */
public record ObjectRange(String name, long position, int length) {
  private static final Pattern TEXT_FORM = Pattern.compile("(.+)@(\\d+)\\+(\\d+)");

  /** Returns the range whose {@link #toString} is {@code text}, if there is one. */
  public static Optional<ObjectRange> parseText(String text) {
    Matcher matcher = TEXT_FORM.matcher(text);
    return matcher.matches()
        ? Optional.of(
            new ObjectRange(
                matcher.group(1),
                Long.parseLong(matcher.group(2)),
                Integer.parseInt(matcher.group(3))))
        : Optional.empty();
  }

  /** Reads the range. It blocks. */
  public byte[] readContent(ObjectStore store) throws IOException {
    byte[] content = new byte[length];
    store.read(name, ByteBuffer.wrap(content), position);
    return content;
  }

  @Override
  public String toString() {
    return name + "@" + position + "+" + length;
  }
}
