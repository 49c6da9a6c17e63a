package dev.ebb.coordinator.state;

import static dev.ebb.coordinator.state.Outcomes.ACCEPTED;
import static dev.ebb.coordinator.state.Outcomes.reject;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Command.AssignTask;
import dev.ebb.cluster.metadata.Command.CommitCheckpoint;
import dev.ebb.cluster.metadata.Command.RetainTask;
import dev.ebb.cluster.metadata.Command.TransferTask;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.cluster.metadata.TaskFaults;
import dev.ebb.log.LogDirectory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The ownership record of every task. It truncates each log to what the records refer to. */
public final class OwnershipTable {
  private final Membership membership;
  private final LogDirectory logs;
  private final SortedMap<TaskId, Ownership> records = new TreeMap<>();

  /** For each log that a record refers to, the first entry that each task needs. */
  private final Map<Incarnation, NeededIndexes> neededIndexes = new HashMap<>();

  private final SortedMap<TaskId, Route> changedRoutes = new TreeMap<>();
  private final SortedMap<TaskId, Ownership> changedRecords = new TreeMap<>();
  private long transferCount;
  private boolean isTruncationSuspended;

  record Snapshot(List<Ownership> records, long transferCount) {
    static final Snapshot EMPTY = new Snapshot(List.of(), 0);
  }

  OwnershipTable(Snapshot snapshot, Membership membership, LogDirectory logs) {
    this.membership = membership;
    this.logs = logs;
    this.transferCount = snapshot.transferCount();
    snapshot.records().forEach(this::insert);
    changedRecords.clear();
  }

  /** Returns every record, by ascending task. */
  public Collection<Ownership> getRecords() {
    return Collections.unmodifiableCollection(records.values());
  }

  /** Returns null if the deployment has no such task. */
  public @Nullable Ownership getRecord(TaskId task) {
    return records.get(task);
  }

  /** Returns the route of every task that was ever assigned. */
  public List<Route> listRoutes() {
    var routes = new ArrayList<Route>();
    for (Ownership record : records.values()) {
      if (record.owner() != null) {
        routes.add(new Route(record.task(), record.epoch(), record.owner()));
      }
    }
    return routes;
  }

  /** Returns the routes whose owner is not fenced. */
  public List<Route> listLiveRoutes() {
    return listRoutes().stream().filter(route -> !membership.isFenced(route.owner())).toList();
  }

  /** Returns whether the task has no owner, or one whose log is sealed. */
  public boolean isAssignable(Ownership record) {
    return record.owner() == null || getEndIndex(record.owner()) != LogRange.OPEN;
  }

  /** Returns whether a record refers to {@code writer}'s log, as that of each of its tasks does. */
  public boolean isLogNeeded(Incarnation writer) {
    return neededIndexes.containsKey(writer);
  }

  /** Returns whether each task that needs {@code writer}'s log has also had a fenced owner. */
  boolean haveAllSuccessorsFailed(Incarnation writer) {
    return neededIndexes.getOrDefault(writer, new NeededIndexes()).getTasks().stream()
        .map(task -> Objects.requireNonNull(records.get(task)).ranges())
        .allMatch(ranges -> ranges.stream().map(LogRange::writer).anyMatch(membership::isFenced));
  }

  /** Returns the ranges of all records in {@code writer}'s log. */
  List<LogRange> listNeededRanges(Incarnation writer) {
    return neededIndexes.getOrDefault(writer, new NeededIndexes()).getTasks().stream()
        .flatMap(task -> Objects.requireNonNull(records.get(task)).ranges().stream())
        .filter(range -> range.writer().equals(writer))
        .toList();
  }

  /** Returns the tasks that need {@code writer}'s log, except those that it is still running. */
  public List<Ownership> listReplayingTasks(Incarnation writer) {
    Predicate<LogRange> isReplayed =
        range ->
            range.writer().equals(writer)
                && (range.endIndex() != LogRange.OPEN || membership.isFenced(writer));
    return records.values().stream()
        .filter(record -> record.ranges().stream().anyMatch(isReplayed))
        .toList();
  }

  /** Returns the number of completed migrations. */
  public long getTransferCount() {
    return transferCount;
  }

  void createTask(TaskId task, @Nullable String checkpoint) {
    insert(new Ownership(task, 0, null, checkpoint, List.of(), TaskFaults.NONE));
  }

  Outcome assign(AssignTask command) {
    Incarnation owner = command.owner();
    return advanceEpoch(
        command.task(),
        command.expectedEpoch(),
        owner,
        record -> {
          if (!isAssignable(record)) {
            return reject("the log of " + record.owner() + " is not sealed");
          }
          long endIndex = record.owner() == null ? 0 : getEndIndex(record.owner());
          return changeOwner(record, endIndex, owner, 0);
        });
  }

  Outcome transfer(TransferTask command) {
    Incarnation target = command.target();
    return advanceEpoch(
        command.task(),
        command.expectedEpoch(),
        target,
        record -> {
          if (record.owner() == null || record.owner().equals(target)) {
            return reject(record.task() + " has no owner other than " + target);
          }
          Outcome outcome =
              changeOwner(record, command.sourceEndIndex(), target, command.targetStartIndex());
          if (outcome.isAccepted()) {
            transferCount++;
          }
          return outcome;
        });
  }

  Outcome retain(RetainTask command) {
    return advanceEpoch(
        command.task(),
        command.expectedEpoch(),
        command.owner(),
        record ->
            command.owner().equals(record.owner())
                ? beginEpoch(record, command.owner(), record.ranges())
                : reject(record.task() + " is owned by " + record.owner()));
  }

  Outcome commitCheckpoint(CommitCheckpoint command) {
    Incarnation owner = command.owner();
    Ownership record = records.get(command.task());
    if (record == null || !owner.equals(record.owner()) || membership.isFenced(owner)) {
      return reject(owner + " is fenced or does not own " + command.task());
    }
    long startIndex = Math.max(command.startIndex(), record.ranges().getLast().startIndex());
    var committed =
        new Ownership(
            record.task(),
            record.epoch(),
            owner,
            command.checkpoint(),
            List.of(new LogRange(owner, startIndex, LogRange.OPEN)),
            TaskFaults.NONE);
    int epochDifference = record.epoch() - command.expectedEpoch();
    if (committed.equals(record.withFaults(TaskFaults.NONE))
        && (epochDifference == 0 || epochDifference == 1)) {
      return ACCEPTED;
    }
    if (epochDifference != 0) {
      return rejectEpoch(record, command.expectedEpoch());
    }
    if (!Objects.equals(record.checkpoint(), command.parent())) {
      return reject(
          record.task() + " has checkpoint " + record.checkpoint() + ", not " + command.parent());
    }
    // An input that crashed a worker may not be logged. Its retry can follow the first checkpoint.
    boolean isFirstOnOwner = record.ranges().size() > 1;
    TaskFaults remaining = isFirstOnOwner ? record.faults().clearDecisions() : TaskFaults.NONE;
    replace(
        record,
        committed.withFaults(command.keepsFaults() ? record.faults().clearWaiver() : remaining));
    return ACCEPTED;
  }

  Outcome advanceOpenRanges(Command.AdvanceOpenRanges command) {
    Incarnation owner = command.owner();
    if (membership.isFenced(owner)) {
      return reject(owner + " is fenced");
    }
    var earlierWriters = new LinkedHashSet<Incarnation>();
    for (Command.AdvanceOpenRanges.TaskEpoch each : command.tasks()) {
      Ownership record = records.get(each.task());
      if (record != null && record.epoch() == each.epoch() && owner.equals(record.owner())) {
        var ranges = new ArrayList<>(record.ranges());
        long startIndex = Math.max(command.startIndex(), ranges.removeLast().startIndex());
        ranges.forEach(range -> earlierWriters.add(range.writer()));
        ranges.add(new LogRange(owner, startIndex, LogRange.OPEN));
        replace(
            record,
            new Ownership(
                record.task(),
                record.epoch(),
                owner,
                record.checkpoint(),
                List.copyOf(ranges),
                record.faults()));
      }
    }
    // The closed ranges of a waiting task prevent the truncation of logs that may still grow.
    earlierWriters.forEach(writer -> logs.discardSegments(writer, listNeededRanges(writer)));
    return ACCEPTED;
  }

  Outcome recordCrash(Command.RecordCrash command) {
    Ownership record = records.get(command.task());
    if (record != null && !membership.isFenced(command.owner())) {
      insert(record.withFaults(record.faults().addCrash(command.error(), null)));
    }
    return membership.setStatus(command.owner(), Member.Status.FENCED);
  }

  Outcome recordFailedCall(Command.RecordFailedCall command) {
    Ownership record = records.get(command.task());
    // The error names the incarnation, so an equal one is a repeat of this command.
    if (record != null && !record.faults().lastError().equals(command.error())) {
      TaskFaults faults = record.faults().addCrash(command.error(), command.record());
      if (faults.recordsToSkip().isEmpty()) {
        faults = faults.addRecordsToSkip(command.recordsToSkip());
      }
      insert(
          record.withFaults(
              switch (command.action()) {
                case RETRY -> faults;
                case STOP -> faults.reachCrashLimit();
                case SKIP -> faults.skipFailedRecord();
                case REPLACE_SKIP ->
                    faults.removeRecordToSkip(command.recordsToSkip().getLast()).skipFailedRecord();
              }));
    }
    return membership.setStatus(command.owner(), Member.Status.FENCED);
  }

  Outcome skipRecord(TaskId task) {
    Ownership record = records.get(task);
    if (record == null) {
      return reject(task + " is not in the deployment");
    }
    insert(record.withFaults(record.faults().skipFailedRecord()));
    return ACCEPTED;
  }

  Outcome resume(Command.ResumeTask command) {
    Ownership record = records.get(command.task());
    if (record == null) {
      return reject(command.task() + " is not in the deployment");
    }
    insert(record.withFaults(record.faults().clearCrashes().addOverride(command.waiver())));
    return ACCEPTED;
  }

  Outcome acceptLoss(Incarnation writer) {
    listReplayingTasks(writer)
        .forEach(
            record ->
                insert(record.withFaults(record.faults().addOverride(RecoveryOverride.LOSS))));
    return ACCEPTED;
  }

  /** Takes a record from a worker's log, unless the task is in a later epoch. */
  void adoptRecord(Ownership record) {
    Ownership previous = records.get(record.task());
    if (previous != null && previous.epoch() <= record.epoch()) {
      record.ranges().forEach(range -> logs.createLog(range.writer())); // It may be lost entirely.
      replace(previous, record);
    }
  }

  /** While records are out of date, they do not show which logs are needed. */
  void setTruncationSuspended(boolean isSuspended) {
    isTruncationSuspended = isSuspended;
  }

  /** Drops the part of {@code writer}'s log that no record refers to. */
  void truncateLog(Incarnation writer) {
    if (isTruncationSuspended) {
      return;
    }
    NeededIndexes indexes = neededIndexes.get(writer);
    if (indexes == null && membership.isFenced(writer)) {
      logs.deleteLog(writer); // A fenced writer gets no task, so this log needs no seal.
    } else {
      logs.truncate(writer, indexes == null ? LogRange.OPEN : indexes.getFirstIndex());
    }
  }

  List<Route> drainChanges() {
    List<Route> changes = List.copyOf(changedRoutes.values());
    changedRoutes.clear();
    return changes;
  }

  List<Ownership> drainChangedRecords() {
    List<Ownership> changes = List.copyOf(changedRecords.values());
    changedRecords.clear();
    return changes;
  }

  Snapshot createSnapshot() {
    return new Snapshot(List.copyOf(records.values()), transferCount);
  }

  /** Runs {@code change} if the task is in {@code expectedEpoch}, and recognizes a repeat of it. */
  private Outcome advanceEpoch(
      TaskId task, int expectedEpoch, Incarnation requester, Function<Ownership, Outcome> change) {
    Ownership record = records.get(task);
    if (record == null) {
      return reject(task + " is not in the deployment");
    }
    if (membership.isFenced(requester)) {
      return reject(requester + " is fenced");
    }
    if (record.epoch() == expectedEpoch + 1 && requester.equals(record.owner())) {
      return ACCEPTED;
    }
    return record.epoch() == expectedEpoch
        ? change.apply(record)
        : rejectEpoch(record, expectedEpoch);
  }

  private Outcome changeOwner(
      Ownership record, long closingIndex, Incarnation owner, long openingIndex) {
    LogMetadata log = logs.getLog(owner).orElse(null);
    if (log == null || membership.getStatus(owner) == Member.Status.STANDBY) {
      return reject(owner + " is not a running worker");
    }
    var ranges = new ArrayList<>(record.ranges());
    if (!ranges.isEmpty()) {
      LogRange open = ranges.removeLast();
      if (open.startIndex() < closingIndex) {
        ranges.add(new LogRange(open.writer(), open.startIndex(), closingIndex));
      }
    }
    // The log may have been truncated past openingIndex: the task has no entry in it before now.
    ranges.add(
        new LogRange(owner, Math.max(openingIndex, log.findContiguousStartIndex()), LogRange.OPEN));
    return beginEpoch(record, owner, List.copyOf(ranges));
  }

  private Outcome beginEpoch(Ownership record, Incarnation owner, List<LogRange> ranges) {
    int epoch = record.epoch() + 1;
    replace(
        record,
        new Ownership(record.task(), epoch, owner, record.checkpoint(), ranges, record.faults()));
    changedRoutes.put(record.task(), new Route(record.task(), epoch, owner));
    return ACCEPTED;
  }

  private void replace(Ownership previous, Ownership record) {
    for (LogRange range : previous.ranges()) {
      NeededIndexes indexes = neededIndexes.get(range.writer());
      if (indexes != null) {
        indexes.removeTask(record.task());
        if (indexes.getTasks().isEmpty()) {
          neededIndexes.remove(range.writer());
        }
      }
    }
    insert(record);
    previous.ranges().forEach(range -> truncateLog(range.writer()));
  }

  private void insert(Ownership record) {
    records.put(record.task(), record);
    changedRecords.put(record.task(), record);
    for (LogRange range : record.ranges()) {
      neededIndexes
          .computeIfAbsent(range.writer(), _ -> new NeededIndexes())
          .addRange(record.task(), range.startIndex());
    }
  }

  private long getEndIndex(Incarnation owner) {
    return logs.getLog(owner).orElseThrow().endIndex();
  }

  private static Outcome rejectEpoch(Ownership record, int expectedEpoch) {
    return reject(record.task() + " is in epoch " + record.epoch() + ", not " + expectedEpoch);
  }
}
