package dev.ebb.worker.serving;

import dev.ebb.api.KeyType;
import dev.ebb.api.Stage;
import dev.ebb.cluster.TaskId;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.keyed.KeyText;
import dev.ebb.runtime.keyed.ShardSelector;
import dev.ebb.runtime.keyed.StageState;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.compat.StateUpgrade;
import dev.ebb.runtime.operator.DeadLetterState;
import dev.ebb.runtime.operator.DeadLetterStates;
import dev.ebb.runtime.operator.RedriveHeader;
import dev.ebb.runtime.operator.UserCode;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.task.GroupCommit;
import dev.ebb.worker.task.Task;
import dev.ebb.worker.topic.StateResult;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads one key's state for an operator. */
public final class StateReader {
  private final PipelineVersions versions;
  private final TaskTable table;
  private final GroupCommit groupCommit;

  public StateReader(PipelineVersions versions, TaskTable table, GroupCommit groupCommit) {
    this.versions = versions;
    this.table = table;
    this.groupCommit = groupCommit;
  }

  /**
   * Reads the value, list and map states of a keyed stage. State runs ahead of the log, so {@code
   * callback} receives it once its inputs are durable. Call it on the worker's loop.
   */
  public void readState(String stageName, String keyText, Consumer<StateResult> callback) {
    StateResult result = readCurrentState(stageName, keyText);
    if (result instanceof StateResult.Found) {
      groupCommit.whenDurable(() -> callback.accept(result));
    } else {
      callback.accept(result);
    }
  }

  /**
   * Like {@link #readState}. The result is empty unless this worker can serve {@code taskId} now.
   */
  public void readDeadLetterStates(
      TaskId taskId,
      List<RedriveHeader.Id> ids,
      Consumer<Optional<List<DeadLetterState>>> callback) {
    Task task = table.getTask(taskId);
    if (task == null || !task.isServing() || groupCommit.isStalled()) {
      callback.accept(Optional.empty());
      return;
    }
    try {
      List<DeadLetterState> states =
          ids.stream().map(new DeadLetterStates(task.createStateView())::getState).toList();
      groupCommit.whenDurable(() -> callback.accept(Optional.of(states)));
    } catch (StateUnavailableException _) {
      callback.accept(Optional.empty());
    }
  }

  private StateResult readCurrentState(String stageName, String keyText) {
    Topology topology = versions.findTopology(versions.getLayout().version(), 0);
    if (topology == null) {
      return new StateResult.LoadingPipeline();
    }
    List<Stage> stages =
        topology.graph().getStages().stream()
            .filter(stage -> stage.operation() instanceof Stage.KeyedProcess)
            .toList();
    Stage stage =
        stages.stream().filter(each -> each.name().equals(stageName)).findAny().orElse(null);
    if (stage == null) {
      return new StateResult.Invalid(
          "the pipeline has no keyed stage '"
              + stageName
              + "', but "
              + stages.stream().map(Stage::name).toList());
    }
    try {
      return topology.callInForm(() -> readKeyState(topology, stage, keyText));
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable e) {
      // The key type, the codecs and the default values are user code.
      return new StateResult.Invalid(
          "cannot read the state of stage '" + stageName + "': " + UserCode.copyFailure(e));
    }
  }

  private StateResult readKeyState(Topology topology, Stage stage, String keyText) {
    String stageName = stage.name();
    KeyType<Object> keyType = Objects.requireNonNull(stage.keyType());
    Object key;
    try {
      key = KeyText.parseKey(keyType.codec(), keyText);
    } catch (IllegalArgumentException e) {
      return new StateResult.Invalid(
          "'" + keyText + "' is not a key of stage '" + stageName + "': " + e.getMessage());
    }
    int chain = topology.graph().getChainIndex(stage);
    var taskId =
        new TaskId(
            chain, new ShardSelector().selectShard(keyType, key, topology.getShardCount(chain)));
    Task task = table.getTask(taskId);
    if (task == null || !task.isServing() || groupCommit.isStalled()) {
      return new StateResult.Unavailable(taskId);
    }
    // Reading a state that was never written must create no table.
    TaskState taskState = task.createStateView();
    taskState.getSchemas().setLayout(topology.layout());
    var keys =
        new BatchKeys(taskState, StateUpgrade.readKeyForm(taskState, topology.layout(), keyType));
    keys.select(keys.add(key));
    var state =
        new StageState(taskState, stageName, keys, new StateExpiry(taskState, keys, () -> 0));
    try {
      return new StateResult.Found(
          new StateFormatter(state)
              .readStates(((Stage.KeyedProcess) stage.operation()).function()));
    } catch (StateUnavailableException _) {
      return new StateResult.Unavailable(taskId);
    }
  }
}
