package dev.ebb.log;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.LogCommand;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Stands in for the coordinators: one directory and one member list, behind delayed clients. */
final class InMemoryMetadata {
  final LogDirectory directory = new LogDirectory();
  private final Map<NodeId, Member> members = new TreeMap<>();
  private int generation;
  private boolean isAvailable = true;
  private boolean isAnsweringStale;

  synchronized void join(
      Incarnation incarnation, Address address, boolean isWorker, boolean isPreemptible) {
    var descriptor =
        new NodeDescriptor(
            incarnation,
            !isWorker,
            address,
            isWorker ? address : null,
            "",
            0,
            "",
            0,
            0,
            isPreemptible);
    members.put(incarnation.node(), new Member(descriptor, ++generation, Member.Status.ACTIVE));
    directory.createLog(incarnation);
  }

  synchronized void setStatus(NodeId node, Member.Status status) {
    Member member = members.get(node);
    members.put(node, new Member(member.descriptor(), member.generation(), status));
  }

  synchronized boolean isFenced(Incarnation incarnation) {
    Member member = members.get(incarnation.node());
    return member.status() == Member.Status.FENCED || !member.getIncarnation().equals(incarnation);
  }

  void setAvailable(boolean newValue) {
    isAvailable = newValue;
  }

  /** Makes reads answer as of before any join. */
  void setAnsweringStale(boolean newValue) {
    isAnsweringStale = newValue;
  }

  MetadataClient createClient(EventLoop loop) {
    return new MetadataClient() {
      @Override
      public Collection<Member> getMembers() {
        synchronized (InMemoryMetadata.this) {
          return List.copyOf(members.values());
        }
      }

      @Override
      public Member getMember(NodeId node) {
        synchronized (InMemoryMetadata.this) {
          return members.get(node);
        }
      }

      @Override
      public CompletableFuture<Outcome> submit(Command command) {
        LogCommand change = ((Command.ChangeLog) command).change();
        return call(loop, () -> directory.apply(change, InMemoryMetadata.this::isFenced));
      }

      @Override
      public CompletableFuture<Optional<LogMetadata>> describeLog(Incarnation writer) {
        return call(loop, () -> isAnsweringStale ? Optional.empty() : directory.getLog(writer));
      }
    };
  }

  private <T> CompletableFuture<T> call(EventLoop loop, Supplier<T> operation) {
    var future = new CompletableFuture<T>();
    attempt(loop, operation, future);
    return future;
  }

  private <T> void attempt(EventLoop loop, Supplier<T> operation, CompletableFuture<T> future) {
    loop.schedule(
        drawDelay(loop),
        () -> {
          synchronized (this) {
            if (isAvailable) {
              T result = operation.get();
              loop.schedule(drawDelay(loop), () -> future.complete(result));
            } else {
              loop.schedule(Duration.ofMillis(50), () -> attempt(loop, operation, future));
            }
          }
        });
  }

  private static Duration drawDelay(EventLoop loop) {
    return Duration.ofMillis(loop.getRandom().nextInt(1, 6));
  }

  /** Returns whether any segment in {@code directory} names an incarnation of {@code node}. */
  static boolean hasReplicasOn(LogDirectory directory, NodeId node) {
    return directory.getLogs().stream()
        .flatMap(log -> log.segments().stream())
        .flatMap(segment -> segment.replicas().stream())
        .anyMatch(replica -> replica.node().equals(node));
  }
}
