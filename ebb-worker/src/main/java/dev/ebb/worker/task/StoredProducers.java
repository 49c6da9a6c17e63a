package dev.ebb.worker.task;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.worker.format.ProducerPosition;
import dev.ebb.worker.input.ProducerArchive;
import dev.ebb.worker.keyed.TaskState;
import org.jspecify.annotations.Nullable;

/** Archives producers in a table of their task's state, which exists once the first is stored. */
public final class StoredProducers implements ProducerArchive {
  private static final String TABLE_NAME = "producers";
  private static final Codec<ProducerPosition> CODEC = Codecs.ofRecord(ProducerPosition.class);

  private final TaskState state;

  public StoredProducers(TaskState state) {
    this.state = state;
  }

  @Override
  public @Nullable ProducerPosition findPosition(long producerId) {
    if (!state.getTableNames().contains(TABLE_NAME)) {
      return null;
    }
    state.beginKey(state.openTable(TABLE_NAME)).writeVarLong(producerId);
    return state.get(CODEC);
  }

  @Override
  public void storePosition(ProducerPosition position) {
    state.beginKey(state.openTable(TABLE_NAME)).writeVarLong(position.producerId());
    state.put(CODEC, position);
    state.getStore().commit();
  }
}
