package dev.ebb.log;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.metadata.LogCommand;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Predicate;

/** The metadata of all logs: a deterministic part of the coordinators' state machine. */
public final class LogDirectory {
  private static final Outcome ACCEPTED = new Outcome.Accepted();
  private static final int MAX_DELETED_WRITER_COUNT = 1024;

  private final Map<Incarnation, LogMetadata> logs = new LinkedHashMap<>();
  private final SequencedSet<Incarnation> deletedWriters = new LinkedHashSet<>();

  public LogDirectory() {}

  /** Restores the results of {@link #getLogs} and {@link #getDeletedWriters}. */
  public LogDirectory(List<LogMetadata> snapshot, List<Incarnation> deleted) {
    snapshot.forEach(log -> logs.put(log.writer(), log));
    deletedWriters.addAll(deleted);
  }

  /** Adds an empty log for {@code writer}, unless it has one. */
  public void createLog(Incarnation writer) {
    logs.putIfAbsent(writer, new LogMetadata(writer, 0, 0, LogRange.OPEN, 0, List.of()));
  }

  public void replaceLog(LogMetadata log) {
    logs.put(log.writer(), log);
  }

  public Optional<LogMetadata> getLog(Incarnation writer) {
    return Optional.ofNullable(logs.get(writer));
  }

  /** Returns the logs in the order of their creation. */
  public List<LogMetadata> getLogs() {
    return List.copyOf(logs.values());
  }

  /** Deletes a log, sealed or not. Its writer must be fenced, and no record may refer to it. */
  public void deleteLog(Incarnation writer) {
    if (logs.remove(writer) != null
        && deletedWriters.add(writer)
        && deletedWriters.size() > MAX_DELETED_WRITER_COUNT) {
      deletedWriters.removeFirst();
    }
  }

  /** Returns the writers of the latest deleted logs, whose files may remain on an absent node. */
  public List<Incarnation> getDeletedWriters() {
    return List.copyOf(deletedWriters);
  }

  /** Applies {@code command}. A repeated or delayed copy of a command has no second effect. */
  public Outcome apply(LogCommand command, Predicate<Incarnation> isFenced) {
    LogMetadata log = logs.get(command.writer());
    if (log == null) {
      return command instanceof LogCommand.ConfirmDeletion || command instanceof LogCommand.SealLog
          ? ACCEPTED
          : new Outcome.Rejected("the log of " + command.writer() + " does not exist");
    }
    boolean isWriterFenced = log.isSealed() || isFenced.test(log.writer());
    return switch (command) {
      case LogCommand.RegisterSegment register ->
          isWriterFenced ? reject(log, "its writer is fenced") : registerSegment(log, register);
      case LogCommand.CloseSegment close ->
          isWriterFenced ? reject(log, "its writer is fenced") : closeSegment(log, close);
      case LogCommand.RecordDurableEnd(Incarnation _, long endIndex) ->
          isWriterFenced ? reject(log, "its writer is fenced") : recordDurableEnd(log, endIndex);
      case LogCommand.SealLog seal ->
          isWriterFenced ? sealLog(log, seal) : reject(log, "its writer is not fenced");
      case LogCommand.ReplaceReplicas replace -> replaceReplicas(log, replace);
      case LogCommand.ConfirmDeletion _ -> reject(log, "it still exists");
    };
  }

  /**
   * Drops the closed segments that end at or below {@code minNeededIndex}. With {@link
   * LogRange#OPEN}, which means that no ownership record refers to the log, it deletes a sealed
   * log.
   */
  public void truncate(Incarnation writer, long minNeededIndex) {
    LogMetadata log = logs.get(writer);
    if (log == null) {
      return;
    }
    if (log.isSealed() && minNeededIndex == LogRange.OPEN) {
      deleteLog(writer);
      return;
    }
    long startIndex = log.startIndex();
    for (Segment segment : log.segments()) {
      Segment.Extent extent = segment.extent();
      if (extent != null && extent.endIndex() <= minNeededIndex) {
        startIndex = Math.max(startIndex, extent.endIndex());
      }
    }
    if (startIndex > log.startIndex()) {
      store(log, startIndex, log.endIndex(), log.nextSegmentNumber(), log.segments());
    }
  }

  /**
   * Discards the closed segments that have no entry of {@code neededRanges}. Their extents remain,
   * merged, so that a seal can still tell them from lost entries.
   */
  public void discardSegments(Incarnation writer, List<LogRange> neededRanges) {
    LogMetadata log = logs.get(writer);
    if (log == null) {
      return;
    }
    var segments = new ArrayList<Segment>();
    var unneeded = new ArrayList<Segment>();
    for (Segment segment : log.segments()) {
      boolean isNeeded =
          segment.isOpen() || neededRanges.stream().anyMatch(getExtent(segment)::overlaps);
      (isNeeded ? segments : unneeded).add(segment);
    }
    unneeded.sort(Comparator.comparingLong(segment -> getExtent(segment).startIndex()));
    var discarded = new ArrayList<Segment>();
    for (Segment segment : unneeded) {
      Segment.Extent extent = getExtent(segment);
      if (!discarded.isEmpty()
          && getExtent(discarded.getLast()).endIndex() >= extent.startIndex()) {
        Segment.Extent previous = getExtent(discarded.removeLast());
        extent =
            new Segment.Extent(
                previous.startIndex(), Math.max(previous.endIndex(), extent.endIndex()));
      }
      discarded.add(new Segment(segment.number(), List.of(), extent));
    }
    segments.addAll(discarded);
    store(log, log.startIndex(), log.endIndex(), log.nextSegmentNumber(), segments);
  }

  private static Segment.Extent getExtent(Segment closedSegment) {
    return Objects.requireNonNull(closedSegment.extent());
  }

  private Outcome registerSegment(LogMetadata log, LogCommand.RegisterSegment command) {
    long number = command.number();
    if (log.findSegment(number).isPresent()) {
      return ACCEPTED;
    }
    // An absent number below nextSegmentNumber stays absent, so replicas may delete its file.
    if (number < log.nextSegmentNumber()) {
      return reject(log, "segment " + number + " is below " + log.nextSegmentNumber());
    }
    var segments = new ArrayList<>(log.segments());
    segments.add(new Segment(number, List.copyOf(command.replicas()), null));
    store(log, log.startIndex(), log.endIndex(), number + 1, segments);
    return ACCEPTED;
  }

  private Outcome closeSegment(LogMetadata log, LogCommand.CloseSegment command) {
    if (command.number() >= log.nextSegmentNumber()) {
      return reject(log, "segment " + command.number() + " is not registered");
    }
    log.findSegment(command.number())
        .filter(Segment::isOpen)
        .ifPresent(
            open -> replace(log, new Segment(open.number(), open.replicas(), command.extent())));
    return ACCEPTED;
  }

  private Outcome recordDurableEnd(LogMetadata log, long endIndex) {
    logs.put(
        log.writer(),
        new LogMetadata(
            log.writer(),
            log.startIndex(),
            Math.max(log.durableEndIndex(), endIndex),
            log.endIndex(),
            log.nextSegmentNumber(),
            log.segments()));
    return ACCEPTED;
  }

  private Outcome sealLog(LogMetadata log, LogCommand.SealLog command) {
    if (log.isSealed()) {
      return ACCEPTED;
    }
    var sealedSegments = new HashMap<Long, Segment>();
    command.segments().forEach(segment -> sealedSegments.put(segment.number(), segment));
    var segments = new ArrayList<Segment>();
    for (Segment known : log.segments()) {
      Segment segment = known.isOpen() ? sealedSegments.getOrDefault(known.number(), known) : known;
      Segment.Extent extent = segment.extent();
      if (extent == null) {
        return reject(log, "the seal omits open segment " + segment.number());
      }
      if (!extent.isEmpty() && extent.endIndex() > command.endIndex()) {
        return reject(log, "segment " + segment.number() + " ends after " + command.endIndex());
      }
      segments.add(segment);
    }
    if (command.endIndex() < log.startIndex()) {
      return reject(log, "it starts after " + command.endIndex());
    }
    store(log, log.startIndex(), command.endIndex(), log.nextSegmentNumber(), segments);
    return ACCEPTED;
  }

  private Outcome replaceReplicas(LogMetadata log, LogCommand.ReplaceReplicas command) {
    Segment.Extent extent =
        log.findSegment(command.number())
            .filter(segment -> !segment.isDiscarded())
            .map(Segment::extent)
            .orElse(null);
    if (extent == null) {
      return reject(log, "segment " + command.number() + " is open or truncated");
    }
    replace(log, new Segment(command.number(), List.copyOf(command.replicas()), extent));
    return ACCEPTED;
  }

  private void replace(LogMetadata log, Segment replacement) {
    List<Segment> segments =
        log.segments().stream()
            .map(segment -> segment.number() == replacement.number() ? replacement : segment)
            .toList();
    store(log, log.startIndex(), log.endIndex(), log.nextSegmentNumber(), segments);
  }

  /** Stores a log without the closed segments that hold nothing from {@code startIndex} on. */
  private void store(
      LogMetadata log,
      long startIndex,
      long endIndex,
      long nextSegmentNumber,
      List<Segment> segments) {
    var retained = new ArrayList<Segment>();
    for (Segment segment : segments) {
      Segment.Extent extent = segment.extent();
      if (extent == null || (!extent.isEmpty() && extent.endIndex() > startIndex)) {
        retained.add(segment);
      }
    }
    logs.put(
        log.writer(),
        new LogMetadata(
            log.writer(),
            startIndex,
            log.durableEndIndex(),
            endIndex,
            nextSegmentNumber,
            List.copyOf(retained)));
  }

  private static Outcome reject(LogMetadata log, String reason) {
    return new Outcome.Rejected("the log of " + log.writer() + " is unchanged: " + reason);
  }
}
