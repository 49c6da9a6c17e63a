package dev.ebb.worker.changelog;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.operator.CombineBuffer;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.state.TaskStore;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.worker.format.BlockChangelog;
import java.util.ArrayList;
import java.util.List;

/** Repeats a block from its {@link BlockChangelog}. */
public final class ChangelogReplayer {
  private ChangelogReplayer() {}

  /**
   * Applies {@code changelog} to a task whose {@code store} no executor has read yet, and returns
   * what becomes of its {@code combineBuffers}.
   */
  public static List<CombineBuffer> applyChangelog(
      BlockChangelog changelog,
      TaskStore store,
      ChainOutput output,
      List<CombineBuffer> combineBuffers) {
    splitRecords(changelog.writes()).forEach(entry -> applyWrite(entry, store));
    for (Bytes handoff : splitRecords(changelog.handoffs())) {
      var decoder = new Decoder(handoff);
      output.appendHandoff(
          (int) decoder.readVarLong(), (int) decoder.readVarLong(), copyRemaining(decoder));
    }
    for (Bytes message : splitRecords(changelog.messages())) {
      var decoder = new Decoder(message);
      output.appendMessage(
          Codecs.STRING.decode(decoder), decoder.readSignedVarLong(), copyRemaining(decoder));
    }
    var newBuffers = new ArrayList<CombineBuffer>();
    for (BlockChangelog.CombineContent content : changelog.combineBuffers()) {
      CombineBuffer old = combineBuffers.get(newBuffers.size());
      newBuffers.add(
          new CombineBuffer(
              old.stageName(),
              content.flushTimeMs(),
              old.schema(),
              splitRecords(content.records())));
    }
    return newBuffers;
  }

  private static void applyWrite(Bytes entry, TaskStore store) {
    var cursor = new EntryCursor();
    cursor.reset(entry.array(), entry.offset(), entry.length());
    cursor.advance();
    var key = new Encoder();
    key.writeRaw(entry.array(), cursor.getKeyOffset(), cursor.getKeyLength());
    if (cursor.getValueLength() == EntryCursor.TOMBSTONE) {
      store.remove(key);
    } else {
      store.put(key, entry.array(), cursor.getValueOffset(), cursor.getValueLength());
    }
    store.commit();
  }

  private static List<Bytes> splitRecords(Bytes sequence) {
    var records = new ArrayList<Bytes>();
    for (var decoder = new Decoder(sequence); decoder.getRemaining() > 0; ) {
      records.add(decoder.readBytes());
    }
    return records;
  }

  private static Encoder copyRemaining(Decoder decoder) {
    Bytes content = decoder.readRaw(decoder.getRemaining());
    var copy = new Encoder(content.length());
    copy.writeRaw(content.array(), content.offset(), content.length());
    return copy;
  }
}
