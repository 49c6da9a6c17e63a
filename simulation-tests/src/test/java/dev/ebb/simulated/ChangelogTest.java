package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.log.AppendMessage;
import dev.ebb.log.Entry;
import dev.ebb.log.LogPart;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.workload.ReducingWorkload;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.LogParts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangelogTest {
  private static final TaskId REDUCING_TASK = new TaskId(1, 0);
  private static final TaskId TOTALING_TASK = new TaskId(2, 0);

  private final Simulation simulation = new Simulation(1);
  private final Scenario scenario =
      new Scenario(
          simulation, new ClusterConfig(1, false, 4, 2, true, 1 << 20), new ReducingWorkload());

  @Test
  void omitsOnlyTheSlicesOfAReducingTaskAndRecoversWithoutThem() {
    for (SimulatedNode worker : scenario.getCluster().listNodes(SimulatedNode::isWorker)) {
      simulation.runFor(Duration.ofSeconds(40));

      assertThat(recordLoggedBlocks(REDUCING_TASK)).anyMatch(Block::lacksSliceRecords);
      assertThat(recordLoggedBlocks(TOTALING_TASK))
          .anyMatch(Block::hasSlice)
          .noneMatch(Block::lacksSliceRecords);

      worker.stop(Machine::crash);
      worker.start();
    }
    scenario.verifyCompletion();
  }

  private List<Block> recordLoggedBlocks(TaskId task) {
    var blocks = new ArrayList<Block>();
    Cancellable observation =
        simulation.observeMessages(
            transmission -> {
              if (transmission.message() instanceof AppendMessage.Append append) {
                LogParts.decodeRecords(
                        task,
                        append.entry().parts().stream()
                            .filter(part -> LogPart.matchesTag(part.tag(), LogParts.getTag(task)))
                            .map(Entry.Part::payload)
                            .toList())
                    .forEach(record -> blocks.addAll(record.blocks()));
              }
            });
    simulation.runFor(Duration.ofSeconds(2));
    observation.cancel();
    return blocks;
  }
}
