package dev.ebb.worker.format;

import dev.ebb.worker.format.ProducerPosition.AdmittedBatch;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * Unconfirmed batches that all have one session, and none of which is foreign. The next one of that
 * session then replaces the oldest unseen: the batches have left the CPU's cache since they came.
 */
final class SessionBatches extends AbstractList<AdmittedBatch> implements RandomAccess {
  private final long sessionId;
  private final AdmittedBatch[] batches;

  private SessionBatches(long sessionId, AdmittedBatch[] batches) {
    this.sessionId = sessionId;
    this.batches = batches;
  }

  /** Returns {@code batches} as an instance of this class, if they qualify. */
  static List<AdmittedBatch> tryWrap(List<AdmittedBatch> batches) {
    long sessionId = batches.getLast().sessionId();
    for (AdmittedBatch batch : batches) {
      if (batch.sessionId() != sessionId || batch.isForeign()) {
        return batches;
      }
    }
    return new SessionBatches(sessionId, batches.toArray(AdmittedBatch[]::new));
  }

  boolean canAppend(AdmittedBatch batch) {
    return batch.sessionId() == sessionId && !batch.isForeign();
  }

  /** Returns the last {@code maxCount} of these batches and {@code batch}. */
  SessionBatches append(AdmittedBatch batch, int maxCount) {
    int keptCount = Math.min(batches.length, maxCount - 1);
    var appended = new AdmittedBatch[keptCount + 1];
    System.arraycopy(batches, batches.length - keptCount, appended, 0, keptCount);
    appended[keptCount] = batch;
    return new SessionBatches(sessionId, appended);
  }

  @Override
  public AdmittedBatch get(int index) {
    return batches[index];
  }

  @Override
  public int size() {
    return batches.length;
  }
}
