package dev.ebb.simulated.fault;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Transmission;
import java.util.ArrayList;
import java.util.Optional;

/** The steps of a migration, each identified by the message that starts it. */
public enum MigrationStep {
  REQUEST,
  OFFER,
  READY,
  CHUNK,
  HANDOVER,
  TRANSFER_SUBMITTED,
  TRANSFER_COMMITTED,
  RESUMED,
  FIRST_CHECKPOINT;

  /** A migration that the leader has requested. */
  public record Migration(TaskId task, SimulatedNode source, SimulatedNode target) {}

  /** Runs until a migration reaches this step, and returns it, or nothing after a timeout. */
  public Optional<Migration> runUntilReached(SimulatedCluster cluster) {
    var migrations = new ArrayList<Migration>();
    var reached = new ArrayList<Migration>();
    Triggers.runUntilMessage(
        cluster,
        sent -> {
          if (sent.message() instanceof ControlMessage.Migrate request) {
            migrations.add(
                new Migration(
                    request.task(),
                    Triggers.getNode(cluster, sent.targetHost()),
                    cluster.getNode(request.target().node())));
          }
          migrations.stream().filter(migration -> matches(sent, migration)).forEach(reached::add);
          return !reached.isEmpty();
        });
    return reached.stream().findFirst();
  }

  private boolean matches(Transmission sent, Migration migration) {
    SimulatedNode source = migration.source();
    SimulatedNode target = migration.target();
    return switch (this) {
      case REQUEST -> true;
      case OFFER -> isMessage(sent, "Offer", source, target);
      case READY -> isMessage(sent, "Ready", target, source);
      case CHUNK -> isMessage(sent, "Chunk", source, target);
      case HANDOVER -> isMessage(sent, "Handover", source, target);
      case TRANSFER_SUBMITTED ->
          sent.message() instanceof ControlMessage.Submit(_, Command.TransferTask transfer)
              && transfer.task().equals(migration.task());
      case TRANSFER_COMMITTED ->
          sent.message() instanceof ControlMessage.Update update
              && update.routes().stream().anyMatch(route -> route.task().equals(migration.task()));
      case RESUMED -> isMessage(sent, "Resumed", target, source);
      case FIRST_CHECKPOINT ->
          sent.message() instanceof ControlMessage.Submit(_, Command.CommitCheckpoints(var commits))
              && commits.stream()
                  .anyMatch(
                      commit ->
                          commit.task().equals(migration.task())
                              && commit.owner().node().equals(target.getId()));
    };
  }

  private static boolean isMessage(
      Transmission sent, String typeName, SimulatedNode sender, SimulatedNode receiver) {
    return Triggers.hasType(sent, typeName)
        && sent.sourceHost().equals(sender.getMachine().getHost())
        && sent.targetHost().equals(receiver.getMachine().getHost());
  }
}
