package dev.ebb.peers.common;

import dev.ebb.api.Message;

/** Receives the records that leave a chain. */
public interface ChainOutput {
  void sendHandoff(Handoff handoff);

  void sendMessage(String topic, Message message);
}
