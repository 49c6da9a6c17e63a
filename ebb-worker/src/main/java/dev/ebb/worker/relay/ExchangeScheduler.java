package dev.ebb.worker.relay;

import dev.ebb.cluster.control.TickSchedule;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a worker's links send their bundles. All workers start an <i>exchange</i> at each
 * tick, in which the hops of a path take turns. A turn starts as soon as the bundles of the earlier
 * turns have arrived, so a packet crosses the grid at the speed of the network, and each link still
 * carries one message. See {@code journal/decisions/relay-exchanges.md}.
 */
final class ExchangeScheduler implements AutoCloseable {
  /** A slot is the longest wait for one turn's bundles, and the least time between catch-ups. */
  private static final int SLOTS_PER_INTERVAL = 6;

  private final EventLoop loop;
  private final Collection<NeighborLink> links;
  private final IntSupplier turnCount;
  private final Runnable onExchangeEnded;
  private TickSchedule ticks;
  private long exchangeNumber;
  private long startNanos;
  private int nextTurn = Integer.MAX_VALUE;
  private long lastCatchUpNanos;
  private @Nullable Cancellable startTimer;
  private @Nullable Cancellable turnTimer;
  private boolean isCatchUpScheduled;

  /** {@code links} is a view of the worker's current links. */
  ExchangeScheduler(
      EventLoop loop,
      TickSchedule ticks,
      Collection<NeighborLink> links,
      IntSupplier turnCount,
      Runnable onExchangeEnded) {
    this.loop = loop;
    this.ticks = ticks;
    this.links = links;
    this.turnCount = turnCount;
    this.onExchangeEnded = onExchangeEnded;
    lastCatchUpNanos = loop.getNanoTime();
  }

  void setTickSchedule(TickSchedule newTicks) {
    ticks = newTicks;
  }

  /** Runs exchanges from now on, for as long as there are links. */
  void startExchanges() {
    if (startTimer == null) {
      scheduleExchange(loop.getNanoTime());
    }
  }

  /**
   * Sends a forwarded packet that has missed the turn of {@code link}, without waiting for the next
   * exchange.
   */
  void catchUpIfLate(NeighborLink link) {
    if (link.getTurn() >= nextTurn || link.isLate() || findExchangeNumber() != exchangeNumber) {
      return;
    }
    link.markLate();
    if (!isCatchUpScheduled) {
      isCatchUpScheduled = true;
      scheduleAt(lastCatchUpNanos + getSlotNanos(), this::catchUp);
    }
  }

  /** Call it once the packets of {@code bundle} are queued. */
  void onBundle(NeighborLink link, RelayMessage.Bundle bundle) {
    link.recordBundle(bundle, findExchangeNumber());
    takeTurns();
  }

  @Override
  public void close() {
    cancelTurnTimer();
    if (startTimer != null) {
      startTimer.cancel();
    }
  }

  private void scheduleExchange(long earliestNanos) {
    startTimer = scheduleAt(ticks.findPhaseNanos(0, earliestNanos), this::startExchange);
  }

  private void startExchange() {
    startTimer = null;
    if (!links.isEmpty()) {
      startNanos = loop.getNanoTime();
      exchangeNumber = findExchangeNumber();
      nextTurn = 0;
      // A small shift of the schedule must not repeat this exchange.
      scheduleExchange(startNanos + getSlotNanos());
      takeTurns();
    }
  }

  private void takeTurns() {
    while (nextTurn <= turnCount.getAsInt()) {
      if (links.stream().anyMatch(link -> link.awaitsBundle(exchangeNumber, nextTurn))) {
        if (turnTimer == null) {
          turnTimer = scheduleAt(startNanos + nextTurn * getSlotNanos(), this::expireTurn);
        }
        return;
      }
      cancelTurnTimer();
      int turn = nextTurn++;
      links.stream().filter(link -> link.getTurn() == turn).forEach(NeighborLink::takeTurn);
      if (turn == turnCount.getAsInt()) {
        onExchangeEnded.run();
      }
    }
  }

  /** A silent neighbor delays one turn, and not each later one too. */
  private void expireTurn() {
    links.stream()
        .filter(link -> link.awaitsBundle(exchangeNumber, nextTurn))
        .forEach(NeighborLink::stopAwaitingBundle);
    takeTurns();
  }

  private void catchUp() {
    isCatchUpScheduled = false;
    lastCatchUpNanos = loop.getNanoTime();
    links.stream().filter(NeighborLink::isLate).forEach(NeighborLink::flush);
  }

  /** Numbers the exchange to which this moment belongs. A neighbor may start up to a slot early. */
  private long findExchangeNumber() {
    return Math.floorDiv(
        loop.getNanoTime() + getSlotNanos() - ticks.originNanos(), ticks.intervalNanos());
  }

  private long getSlotNanos() {
    return ticks.intervalNanos() / SLOTS_PER_INTERVAL;
  }

  private Cancellable scheduleAt(long timeNanos, Runnable action) {
    return loop.schedule(Duration.ofNanos(Math.max(0, timeNanos - loop.getNanoTime())), action);
  }

  private void cancelTurnTimer() {
    if (turnTimer != null) {
      turnTimer.cancel();
      turnTimer = null;
    }
  }
}
