package dev.ebb.log.recovery;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.log.Entry;
import dev.ebb.log.RecoveryMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Sends {@link RecoveryMessage} requests. Each gets exactly one callback, unless it is closed. */
public final class RecoveryClient implements AutoCloseable {
  private static final Duration INITIAL_SILENCE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_READ_SILENCE_TIMEOUT = Duration.ofSeconds(16);
  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(500);

  /** Ends a call to a replica whose disk hangs. A repeated scan or copy resumes where it was. */
  private static final int MAX_HEARTBEATS = 80;

  /** A read, and the replica that may be able to answer it. */
  public record Source(Address address, RecoveryMessage.Read request) {}

  private final EventLoop loop;
  private final Network network;
  private final Map<Connection<RecoveryMessage>, Call<?>> calls = new LinkedHashMap<>();

  /** A handshake takes longer than a read, so the next call reuses an answered connection. */
  private final Map<Address, Connection<RecoveryMessage>> idleConnections = new LinkedHashMap<>();

  private final Receiver<RecoveryMessage> dispatcher = new Dispatcher();
  private final Set<Address> timedOutAddresses = new HashSet<>();
  private Cancellable idleTimer = () -> {};
  private Duration readSilenceTimeout = INITIAL_SILENCE_TIMEOUT;

  public RecoveryClient(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  <R extends RecoveryMessage> void call(
      Address address,
      RecoveryMessage request,
      Class<R> responseType,
      Consumer<R> onResponse,
      Consumer<String> onFailure) {
    new Call<>(address, responseType, INITIAL_SILENCE_TIMEOUT, onResponse, onFailure)
        .start(request);
  }

  /**
   * Tries {@code sources} in order, those that timed out before last, until one has intact entries.
   */
  public void readFromAny(
      List<Source> sources, Consumer<List<Entry>> onEntries, Consumer<String> onFailure) {
    var remaining = new ArrayList<>(sources);
    remaining.sort(Comparator.comparing(source -> timedOutAddresses.contains(source.address())));
    readFromNext(remaining.iterator(), new ArrayList<>(), onEntries, onFailure);
  }

  @Override
  public void close() {
    List.copyOf(calls.values()).forEach(Call::cancel);
    closeIdleConnections();
  }

  private void readFromNext(
      Iterator<Source> sources,
      List<String> failures,
      Consumer<List<Entry>> onEntries,
      Consumer<String> onFailure) {
    if (!sources.hasNext()) {
      onFailure.accept(failures.isEmpty() ? "no replica is known" : String.join("; ", failures));
      return;
    }
    Source source = sources.next();
    Consumer<String> tryNext =
        reason -> {
          failures.add(source.address() + ": " + reason);
          readFromNext(sources, failures, onEntries, onFailure);
        };
    Consumer<RecoveryMessage.Entries> onResponse =
        response -> {
          if (response.entries().stream().allMatch(Entry::isIntact)) {
            timedOutAddresses.remove(source.address());
            onEntries.accept(response.entries());
          } else {
            tryNext.accept("its response is corrupt");
          }
        };
    new Call<>(
            source.address(),
            RecoveryMessage.Entries.class,
            readSilenceTimeout,
            onResponse,
            tryNext)
        .start(source.request());
  }

  private void releaseConnection(Address address, Connection<RecoveryMessage> connection) {
    if (idleConnections.putIfAbsent(address, connection) != null) {
      connection.close();
    }
    idleTimer.cancel();
    idleTimer = loop.schedule(IDLE_TIMEOUT, this::closeIdleConnections);
  }

  private void closeIdleConnections() {
    idleTimer.cancel();
    idleConnections.values().forEach(Connection::close);
    idleConnections.clear();
  }

  private void recordTimeout(Address address) {
    timedOutAddresses.add(address);
    // A large response on a slow link looks like silence, so a fixed timeout might never suffice.
    readSilenceTimeout =
        Collections.min(List.of(readSilenceTimeout.multipliedBy(2), MAX_READ_SILENCE_TIMEOUT));
  }

  private final class Dispatcher implements Receiver<RecoveryMessage> {
    @Override
    public void onMessage(Connection<RecoveryMessage> source, RecoveryMessage message) {
      Call<?> call = calls.get(source);
      if (call != null) {
        call.onMessage(source, message);
      }
    }

    @Override
    public void onClose(Connection<RecoveryMessage> source) {
      idleConnections.values().remove(source);
      Call<?> call = calls.get(source);
      if (call != null) {
        call.onClose(source);
      }
    }
  }

  private final class Call<R extends RecoveryMessage> implements Receiver<RecoveryMessage> {
    private final Address address;
    private final Class<R> responseType;
    private final Duration silenceTimeout;
    private final Consumer<R> onResponse;
    private final Consumer<String> onFailure;
    private final Connection<RecoveryMessage> connection;
    private Cancellable timer = () -> {};
    private int heartbeatCount;

    Call(
        Address address,
        Class<R> responseType,
        Duration silenceTimeout,
        Consumer<R> onResponse,
        Consumer<String> onFailure) {
      this.address = address;
      this.responseType = responseType;
      this.silenceTimeout = silenceTimeout;
      this.onResponse = onResponse;
      this.onFailure = onFailure;
      connection =
          Objects.requireNonNullElseGet(
              idleConnections.remove(address),
              () -> network.connect(address, RecoveryMessage.PROTOCOL, loop, dispatcher));
    }

    void start(RecoveryMessage request) {
      calls.put(connection, this);
      connection.send(request);
      restartTimer();
    }

    @Override
    public void onMessage(Connection<RecoveryMessage> source, RecoveryMessage message) {
      if (message instanceof RecoveryMessage.Pending) {
        if (++heartbeatCount < MAX_HEARTBEATS) {
          restartTimer();
        }
      } else if (!responseType.isInstance(message)) {
        fail(message instanceof RecoveryMessage.Failure(String reason) ? reason : "wrong response");
      } else {
        timer.cancel();
        calls.remove(connection);
        releaseConnection(address, connection);
        onResponse.accept(responseType.cast(message));
      }
    }

    @Override
    public void onClose(Connection<RecoveryMessage> source) {
      fail("the connection closed");
    }

    private void restartTimer() {
      timer.cancel();
      timer =
          loop.schedule(
              silenceTimeout,
              () -> {
                recordTimeout(address);
                fail("it does not respond");
              });
    }

    private void fail(String reason) {
      if (cancel()) {
        onFailure.accept(reason);
      }
    }

    /** Returns false if the call had already ended. */
    private boolean cancel() {
      timer.cancel();
      connection.close();
      return calls.remove(connection) != null;
    }
  }
}
