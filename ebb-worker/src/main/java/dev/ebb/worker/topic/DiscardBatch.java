package dev.ebb.worker.topic;

import dev.ebb.api.codec.Bytes;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.util.List;

/** Dead letters that an operator gives up, so that retention can delete them. */
public record DiscardBatch(List<RedriveHeader.Id> ids) implements SourcePayload {
  @Override
  public Bytes records() {
    return Bytes.EMPTY;
  }
}
