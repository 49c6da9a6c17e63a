package dev.ebb.gateway.kafka;

import dev.ebb.worker.format.ProducerPosition;
import dev.ebb.worker.input.ProducerArchive;
import java.util.HashMap;
import java.util.Map;

/** An archive in memory. */
final class FakeProducerArchive implements ProducerArchive {
  private final Map<Long, ProducerPosition> positions = new HashMap<>();

  @Override
  public ProducerPosition findPosition(long producerId) {
    return positions.get(producerId);
  }

  @Override
  public void storePosition(ProducerPosition position) {
    positions.put(position.producerId(), position);
  }
}
