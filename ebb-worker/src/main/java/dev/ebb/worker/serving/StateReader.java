package dev.ebb.worker.serving;

import dev.ebb.api.KeyType;
import dev.ebb.api.Stage;
import dev.ebb.api.state.StateDescriptor;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.graph.DeclaredStates;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.keyed.KeyText;
import dev.ebb.runtime.keyed.ShardSelector;
import dev.ebb.runtime.keyed.StageState;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.compat.StateUpgrade;
import dev.ebb.runtime.redrive.DeadLetterState;
import dev.ebb.runtime.redrive.DeadLetterStates;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.task.Task;
import dev.ebb.worker.topic.StateResult;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one key's state for an operator. */
public final class StateReader {
  /** A function may create a descriptor late, and a replaced version must be released. */
  private static final Duration DESCRIPTOR_RETENTION = Duration.ofSeconds(1);

  /** A query waits while the results that await the barrier have this size. */
  private static final long MAX_UNANSWERED_BYTES = 16 << 20;

  /** What a decoded element takes beyond its encoded size. */
  private static final int HEAP_BYTES_PER_ELEMENT = 128;

  /** A waiting query polls, so further ones are refused, and their clients repeat them. */
  private static final int MAX_UNANSWERED_COUNT = 4096;

  private final EventLoop loop;
  private final PipelineVersions versions;
  private final TaskTable table;
  private final ReadBarrier barrier;
  private final IdentityHashMap<Object, List<StateDescriptor>> descriptorsByFunction =
      new IdentityHashMap<>();

  private long unansweredBytes;
  private int unansweredCount;

  private record Query(Topology topology, Stage stage, Object key, TaskId task) {}

  /** One query's part of {@link #unansweredBytes}. */
  private final class Reservation {
    private long sizeBytes;

    void addElement(int encodedBytes) {
      sizeBytes += encodedBytes + HEAP_BYTES_PER_ELEMENT;
      unansweredBytes += encodedBytes + HEAP_BYTES_PER_ELEMENT;
    }

    void release() {
      unansweredBytes -= sizeBytes;
      sizeBytes = 0;
    }
  }

  public StateReader(
      EventLoop loop, PipelineVersions versions, TaskTable table, ReadBarrier barrier) {
    this.loop = loop;
    this.versions = versions;
    this.table = table;
    this.barrier = barrier;
  }

  /**
   * Reads the value, list and map states of a keyed stage. The read is linearizable. Call it on the
   * worker's loop.
   */
  public void readState(String stageName, String keyText, Consumer<StateResult> callback) {
    Topology topology = versions.findTopology(versions.getLayout().version(), 0);
    if (topology == null) {
      callback.accept(new StateResult.LoadingPipeline());
      return;
    }
    List<Stage> stages =
        topology.graph().getStages().stream()
            .filter(stage -> stage.operation() instanceof Stage.KeyedProcess)
            .toList();
    Stage stage =
        stages.stream().filter(each -> each.name().equals(stageName)).findAny().orElse(null);
    if (stage == null) {
      callback.accept(
          new StateResult.Invalid(
              "the pipeline has no keyed stage '%s', but %s"
                  .formatted(stageName, stages.stream().map(Stage::name).toList())));
      return;
    }
    Query query;
    try {
      query = topology.callInForm(() -> resolveKey(topology, stage, keyText));
    } catch (IllegalArgumentException e) {
      callback.accept(
          new StateResult.Invalid(
              "'" + keyText + "' is not a key of stage '" + stageName + "': " + e.getMessage()));
      return;
    } catch (Throwable e) {
      callback.accept(describeFailure(stage, e));
      return;
    }
    Task task = table.getTask(query.task);
    var unavailable = new StateResult.Unavailable(query.task);
    if (task == null || unansweredCount >= MAX_UNANSWERED_COUNT) {
      callback.accept(unavailable);
      return;
    }
    var reservation = new Reservation();
    unansweredCount++;
    barrier.readState(
        task,
        () -> tryReadKeyState(query, task, reservation),
        result -> {
          unansweredCount--;
          reservation.release();
          callback.accept(result.orElse(unavailable));
        });
  }

  /**
   * Like {@link #readState}. The result is empty unless this worker can serve {@code taskId} now.
   */
  public void readDeadLetterStates(
      TaskId taskId,
      List<RedriveHeader.Id> ids,
      Consumer<Optional<List<DeadLetterState>>> callback) {
    Task task = table.getTask(taskId);
    if (task == null) {
      callback.accept(Optional.empty());
    } else {
      barrier.readAcknowledgedState(
          task,
          () -> ids.stream().map(new DeadLetterStates(task.createStateView())::getState).toList(),
          callback);
    }
  }

  private static Query resolveKey(Topology topology, Stage stage, String keyText) {
    KeyType<Object> keyType = Objects.requireNonNull(stage.keyType());
    Object key = KeyText.parseKey(keyType.codec(), keyText);
    int chain = topology.graph().getChainIndex(stage);
    int shard = new ShardSelector().selectShard(keyType, key, topology.getShardCount(chain));
    return new Query(topology, stage, key, new TaskId(chain, shard));
  }

  /** Returns null while the results of other queries take the memory. */
  private @Nullable StateResult tryReadKeyState(Query query, Task task, Reservation reservation) {
    if (unansweredBytes >= MAX_UNANSWERED_BYTES) {
      return null;
    }
    try {
      return query.topology.callInForm(() -> readStates(query, task, reservation));
    } catch (StateUnavailableException e) {
      reservation.release();
      throw e;
    } catch (Throwable e) {
      return describeFailure(query.stage, e);
    }
  }

  /** The key type, the codecs and the default values are user code. */
  private static StateResult describeFailure(Stage stage, Throwable failure) {
    if (failure instanceof OutOfMemoryError error) {
      throw error;
    }
    return new StateResult.Invalid(
        "cannot read the state of stage '" + stage.name() + "': " + UserCode.copyFailure(failure));
  }

  private StateResult readStates(Query query, Task task, Reservation reservation) {
    Stage stage = query.stage;
    KeyType<Object> keyType = Objects.requireNonNull(stage.keyType());
    // Reading a state that was never written must create no table.
    TaskState taskState = task.createStateView();
    taskState.getSchemas().setLayout(query.topology.layout());
    var keys =
        new BatchKeys(
            taskState, StateUpgrade.readKeyForm(taskState, query.topology.layout(), keyType));
    keys.select(keys.add(query.key));
    var expiry =
        new StateExpiry(
            taskState, keys, () -> 0, () -> new ShardSelector().computeHash(keyType, query.key));
    expiry.setJoinNames(stage.isJoin() ? List.of(stage.name()) : List.of());
    expiry.loadState();
    expiry.advanceTime(loop.getWallTimeMs()); // An idle task's own time lags.
    var state = new StageState(taskState, stage.name(), keys, expiry);
    return new StateResult.Found(
        new StateFormatter(state, reservation::addElement).readStates(getDescriptors(stage)));
  }

  /** A scan parses bytecode, which takes milliseconds. */
  private List<StateDescriptor> getDescriptors(Stage stage) {
    return descriptorsByFunction.computeIfAbsent(
        ((Stage.KeyedProcess) stage.operation()).function(),
        function -> {
          loop.schedule(DESCRIPTOR_RETENTION, () -> descriptorsByFunction.remove(function));
          return DeclaredStates.of(function).listDescriptors();
        });
  }
}
