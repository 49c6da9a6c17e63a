package dev.ebb.json;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the layouts that occur often, and leaves other objects to a {@link RecordReader}. Both
 * give the same result, so threads may race on an instance's fields.
 */
final class AdaptiveReader implements ValueReader {
  /** One in this many of the objects that miss the first compiled layout has its own put first. */
  static final int SAMPLE_PERIOD = 256;

  private static final int MAX_LAYOUT_COUNT = 16;

  private record Compiled(ObjectLayout layout, Literal firstLiteral, ValueReader reader) {}

  private final RecordReader generalReader;
  private final SequencedMap<ObjectLayout, Compiled> compiledByLayout = new LinkedHashMap<>();
  private volatile Compiled[] candidates = {};
  private int missCount;

  AdaptiveReader(RecordReader generalReader) {
    this.generalReader = generalReader;
  }

  @Override
  public @Nullable Object readValue(JsonScanner scanner) {
    if (scanner.hasFailed()) {
      return null;
    }
    int start = scanner.getPosition();
    Compiled[] current = candidates;
    for (int index = 0; index < current.length; index++) {
      Compiled candidate = current[index];
      if (candidate.firstLiteral.isNext(scanner) && !scanner.hasRewound()) {
        Object value = candidate.reader.readValue(scanner);
        if (!scanner.hasFailed()) {
          if (index > 0 && ++missCount % SAMPLE_PERIOD == 0) {
            preferLayout(candidate.layout);
          }
          return value;
        }
        scanner.rewindTo(start);
      }
    }
    return readUncompiled(scanner);
  }

  private @Nullable Object readUncompiled(JsonScanner scanner) {
    int start = scanner.getPosition();
    Object value = generalReader.readValue(scanner);
    if (!scanner.hasFailed() && ++missCount % SAMPLE_PERIOD == 0) {
      ObjectLayout layout = generalReader.readLayout(scanner.createScannerAt(start));
      if (layout != null) {
        preferLayout(layout);
      }
    }
    return value;
  }

  private synchronized void preferLayout(ObjectLayout layout) {
    Compiled compiled = compiledByLayout.get(layout);
    if (compiled == null && compiledByLayout.size() < MAX_LAYOUT_COUNT) {
      compiled = new Compiled(layout, layout.getFirstLiteral(), layout.compileReader());
    }
    if (compiled != null) {
      compiledByLayout.putFirst(layout, compiled);
      candidates = compiledByLayout.values().toArray(Compiled[]::new);
    }
  }
}
