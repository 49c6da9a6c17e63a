package dev.ebb.worker.forwarding;

import java.util.List;

/** The protocol between a {@link ForwarderMonitor} and a {@link ForwarderServer}. */
public sealed interface ForwarderMessage {
  /** Answered by {@link Status}. */
  record GetStatus() implements ForwarderMessage {}

  /**
   * The producers that the forwarder holds back.
   *
   * @param delayedSenderIds those with a slow request in progress
   * @param refusedSenderIds those whose last request has just failed, and must be repeated
   * @param isRedirecting whether it sends all producers to other nodes, and will then exit
   */
  record Status(List<Long> delayedSenderIds, List<Long> refusedSenderIds, boolean isRedirecting)
      implements ForwarderMessage {}
}
