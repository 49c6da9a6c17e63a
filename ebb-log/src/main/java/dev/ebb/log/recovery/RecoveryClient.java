package dev.ebb.log.recovery;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.log.Entry;
import dev.ebb.log.RecoveryMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Sends {@link RecoveryMessage} requests. Each gets exactly one callback, unless it is closed. */
public final class RecoveryClient implements AutoCloseable {
  private static final Duration INITIAL_SILENCE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_READ_SILENCE_TIMEOUT = Duration.ofSeconds(16);

  /** Ends a call to a replica whose disk hangs. A repeated scan or copy resumes where it was. */
  private static final int MAX_HEARTBEATS = 80;

  /** A read, and the replica that may be able to answer it. */
  public record Source(Address address, RecoveryMessage.Read request) {}

  private final EventLoop loop;
  private final RecoveryConnections connections;
  private final Set<Call<?>> calls = new LinkedHashSet<>();
  private final Set<Address> timedOutAddresses = new HashSet<>();
  private Duration readSilenceTimeout = INITIAL_SILENCE_TIMEOUT;

  public RecoveryClient(EventLoop loop, Network network) {
    this(loop, RecoveryConnections.createUnbounded(loop, network));
  }

  RecoveryClient(EventLoop loop, RecoveryConnections connections) {
    this.loop = loop;
    this.connections = connections;
  }

  <R extends RecoveryMessage> void call(
      Address address,
      RecoveryMessage request,
      Class<R> responseType,
      Consumer<R> onResponse,
      Consumer<String> onFailure) {
    new Call<>(address, request, responseType, INITIAL_SILENCE_TIMEOUT, onResponse, onFailure)
        .start();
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
    List.copyOf(calls).forEach(call -> call.endCall(/* isAnswered= */ false));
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
            source.request(),
            RecoveryMessage.Entries.class,
            readSilenceTimeout,
            onResponse,
            tryNext)
        .start();
  }

  private final class Call<R extends RecoveryMessage> implements RecoveryConnections.Call {
    private final Address address;
    private final RecoveryMessage request;
    private final Class<R> responseType;
    private final Duration silenceTimeout;
    private final Consumer<R> onResponse;
    private final Consumer<String> onFailure;
    private Cancellable timer = () -> {};
    private int heartbeatCount;

    Call(
        Address address,
        RecoveryMessage request,
        Class<R> responseType,
        Duration silenceTimeout,
        Consumer<R> onResponse,
        Consumer<String> onFailure) {
      this.address = address;
      this.request = request;
      this.responseType = responseType;
      this.silenceTimeout = silenceTimeout;
      this.onResponse = onResponse;
      this.onFailure = onFailure;
    }

    void start() {
      calls.add(this);
      connections.addCall(address, this);
    }

    @Override
    public void onConnectionAssigned(Connection<RecoveryMessage> connection) {
      connection.send(request);
      restartTimer();
    }

    @Override
    public void onMessage(RecoveryMessage message) {
      if (message instanceof RecoveryMessage.Pending) {
        if (++heartbeatCount < MAX_HEARTBEATS) {
          restartTimer();
        }
      } else if (!responseType.isInstance(message)) {
        fail(message instanceof RecoveryMessage.Failure(String reason) ? reason : "wrong response");
      } else if (endCall(/* isAnswered= */ true)) {
        onResponse.accept(responseType.cast(message));
      }
    }

    @Override
    public void onClose() {
      fail("the connection closed");
    }

    @Override
    public void onTimeout() {
      timedOutAddresses.add(address);
      fail("it does not respond");
    }

    private void restartTimer() {
      timer.cancel();
      timer =
          loop.schedule(
              silenceTimeout,
              () -> {
                // A large response on a slow link looks like silence, so a fixed timeout might
                // never suffice.
                readSilenceTimeout =
                    Collections.min(
                        List.of(readSilenceTimeout.multipliedBy(2), MAX_READ_SILENCE_TIMEOUT));
                connections.timeOutCall(address, this);
              });
    }

    private void fail(String reason) {
      if (endCall(/* isAnswered= */ false)) {
        onFailure.accept(reason);
      }
    }

    /** Returns false if the call had already ended. */
    private boolean endCall(boolean isAnswered) {
      timer.cancel();
      connections.removeCall(address, this, isAnswered);
      return calls.remove(this);
    }
  }
}
