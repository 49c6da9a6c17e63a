package dev.ebb.benchmarks.pipelines;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.util.SplittableRandom;

/**
 * The pipeline of {@code measure-large-key}. Its only key has a ring of 300 MB, in which each
 * record verifies and replaces the oldest entry. It emits the number of records so far.
 */
public final class LargeKeyPipeline implements PipelineDefinition {
  private static final int ENTRY_COUNT = 150_000;
  private static final int ENTRY_BYTES = 2000;

  private static final ValueState.Descriptor<Long> RECORD_COUNT =
      new ValueState.Descriptor<>("record-count", Codecs.LONG, 0L);
  private static final MapState.Descriptor<Long, Bytes> ENTRIES =
      new MapState.Descriptor<>("entries", Codecs.LONG, Codecs.BYTES);

  @Override
  public String getName() {
    return "large-key";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    pipeline
        .readFrom("records")
        .keyBy(_ -> "key", KeyType.STRING)
        .process("replace", LargeKeyPipeline::replaceOldestEntry, Codecs.LONG)
        .sinkTo("counts", count -> new Message(null, Bytes.encodeUtf8(count.toString())));
  }

  private static void replaceOldestEntry(Message record, KeyedContext<String, Long> context) {
    ValueState<Long> recordCount = context.getState(RECORD_COUNT);
    MapState<Long, Bytes> entries = context.getState(ENTRIES);
    long number = recordCount.get() + 1;
    long index = number % ENTRY_COUNT;
    if (number > ENTRY_COUNT && !createEntry(number - ENTRY_COUNT).equals(entries.get(index))) {
      throw new IllegalStateException("entry " + index + " is wrong at record " + number);
    }
    entries.put(index, createEntry(number));
    recordCount.set(number);
    context.emit(number);
  }

  private static Bytes createEntry(long recordNumber) {
    byte[] entry = new byte[ENTRY_BYTES];
    new SplittableRandom(recordNumber).nextBytes(entry);
    return Bytes.wrap(entry);
  }
}
