package dev.ebb.gateway.group;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.catalog.Catalog;
import dev.ebb.cluster.catalog.CatalogAnswer;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.GroupRecord;
import dev.ebb.cluster.control.Referral;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.security.User;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.Broker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Assigns groups to workers, and holds this worker's groups while they are in use. */
public final class GroupCoordinator {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_GROUP_ID_LENGTH = 1000;
  private static final int MAX_GROUP_COUNT = 1000;

  private final EventLoop loop;
  private final TopicService service;
  private final NodeId localNode;
  private final Map<String, Group> groups = new HashMap<>();
  private final Map<String, List<Consumer<Group>>> actionsAwaitingLoad = new HashMap<>();

  public GroupCoordinator(EventLoop loop, TopicService service, NodeId localNode) {
    this.loop = loop;
    this.service = service;
    this.localNode = localNode;
  }

  public Optional<Broker> findCoordinator(String groupId) {
    return Broker.chooseByKey(
        service.getDetours().selectBrokers(service.getBrokers(), Referral.Kind.GROUP, groupId),
        groupId);
  }

  public boolean isLocal(String groupId) {
    return findCoordinator(groupId).filter(broker -> broker.node().equals(localNode)).isPresent();
  }

  /** Returns the state of a group that is in use here. */
  public Optional<Group.State> findState(String groupId) {
    return Optional.ofNullable(groups.get(groupId)).map(Group::getState);
  }

  /** Calls {@code action} with the group, which may have to be loaded, or else {@code onError}. */
  public void accessGroup(String groupId, Consumer<Errors> onError, Consumer<Group> action) {
    Group group = groups.get(groupId);
    if (group != null && !group.isClosed()) {
      action.accept(group);
    } else if (actionsAwaitingLoad.containsKey(groupId)
        && service.getCatalog().isLeaderResponsive()) {
      actionsAwaitingLoad.get(groupId).add(action);
    } else if (groups.size() + actionsAwaitingLoad.size() >= MAX_GROUP_COUNT) {
      onError.accept(Errors.COORDINATOR_NOT_AVAILABLE);
    } else if (checkReadable(groupId, onError)) {
      actionsAwaitingLoad.put(groupId, new ArrayList<>(List.of(action)));
      loop.whenSucceeded(service.getCatalog().loadGroup(groupId), this::addGroup);
    }
  }

  /**
   * Like {@link #accessGroup}, for a request that may change the group's members or offsets.
   *
   * @param user null if the node has no credentials
   */
  public void modifyGroup(
      String groupId, @Nullable User user, Consumer<Errors> onError, Consumer<Group> action) {
    accessGroup(
        groupId,
        onError,
        group -> {
          if (user == null || group.authorizeUser(user)) {
            action.accept(group);
          } else {
            onError.accept(Errors.GROUP_AUTHORIZATION_FAILED);
          }
        });
  }

  /** Reads a group from the coordinators. This worker's copy has no offsets, and may be stale. */
  private void readGroup(String groupId, Consumer<Errors> onError, Consumer<GroupRecord> action) {
    if (checkReadable(groupId, onError)) {
      loop.whenSucceeded(service.getCatalog().describeGroup(groupId), action);
    }
  }

  /**
   * Reads the offsets of a group, whichever worker has it. librdkafka never repeats that request
   * after {@code NOT_COORDINATOR} or {@code COORDINATOR_NOT_AVAILABLE}.
   */
  public void readOffsets(
      String groupId, Consumer<Errors> onError, Consumer<List<CommittedOffset>> action) {
    if (!isValidId(groupId)) {
      onError.accept(Errors.INVALID_GROUP_ID);
    } else if (!service.getCatalog().isLeaderResponsive()) {
      onError.accept(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    } else {
      loop.whenSucceeded(
          service.getCatalog().describeGroup(groupId), group -> action.accept(group.offsets()));
    }
  }

  /** Deletes a group without members, and its offsets. */
  public void deleteGroup(String groupId, Consumer<Errors> callback) {
    accessGroup(
        groupId,
        callback,
        group -> {
          if (group.getState() == Group.State.EMPTY) {
            // The last member's leave is answered before it is stored.
            group.flushChanges(
                error -> {
                  if (error == Errors.NONE) {
                    readGroup(groupId, callback, stored -> deleteIfEmpty(group, stored, callback));
                  } else {
                    callback.accept(error);
                  }
                });
          } else {
            callback.accept(Errors.NON_EMPTY_GROUP);
          }
        });
  }

  private void deleteIfEmpty(Group group, GroupRecord stored, Consumer<Errors> callback) {
    if (!stored.exists() || !stored.generation().members().isEmpty()) {
      callback.accept(stored.exists() ? Errors.NON_EMPTY_GROUP : Errors.GROUP_ID_NOT_FOUND);
      return;
    }
    group.close();
    loop.whenSucceeded(
        service
            .getCatalog()
            .changeCatalog(new CatalogChange.DeleteGroup(stored.id(), stored.revision())),
        outcome -> {
          Errors refusal =
              outcome.equals(Catalog.SINK_RUNS) ? Errors.NON_EMPTY_GROUP : Errors.NOT_COORDINATOR;
          callback.accept(outcome.isAccepted() ? Errors.NONE : refusal);
        });
  }

  private boolean checkReadable(String groupId, Consumer<Errors> onError) {
    if (!isValidId(groupId)) {
      onError.accept(Errors.INVALID_GROUP_ID);
    } else if (!isLocal(groupId)) {
      onError.accept(Errors.NOT_COORDINATOR);
    } else if (!service.getCatalog().isLeaderResponsive()) {
      onError.accept(Errors.COORDINATOR_NOT_AVAILABLE);
    } else {
      return true;
    }
    return false;
  }

  private static boolean isValidId(String groupId) {
    return !groupId.isEmpty() && groupId.length() <= MAX_GROUP_ID_LENGTH;
  }

  private void addGroup(CatalogAnswer.Group answer) {
    GroupRecord stored = answer.group();
    var group = new Group(loop, service.getCatalog(), stored, answer.renumbering());
    groups.put(stored.id(), group);
    Objects.requireNonNull(actionsAwaitingLoad.remove(stored.id()))
        .forEach(action -> action.accept(group));
    loop.schedule(TICK_INTERVAL, () -> tickGroup(stored.id(), group));
  }

  private void tickGroup(String groupId, Group group) {
    if (group.isClosed() || group.isUnused() || !isLocal(groupId)) {
      groups.remove(groupId, group);
      group.close();
    } else {
      group.tick();
      loop.schedule(TICK_INTERVAL, () -> tickGroup(groupId, group));
    }
  }
}
