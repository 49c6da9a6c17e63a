package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimerOrderIT {
  @Test
  void runsTimersAndExpiryInTimeOrderAfterAnOutage(@TempDir Path directory) throws Exception {
    var ebb = new EbbProcesses(directory);
    var reminders = new ArrayList<String>();
    try {
      ebb.startCluster(
          0, "--pipeline=reminder", "--jar=" + ebb.writePipelineJar(ReminderPipeline.class));
      Files.writeString(directory.resolve("notes.jsonl"), "17\n");
      ebb.runEbb("produce", "notes", "notes.jsonl", ebb.getUrlOption());
      ebb.stopProcesses();
      Thread.sleep(ReminderPipeline.TTL);

      ebb.startCluster(0);
      await()
          .atMost(EbbProcesses.TIMEOUT)
          .until(
              () -> {
                reminders.addAll(ebb.readLines("reminders", "test", _ -> true));
                return reminders.contains("expired");
              });
    } finally {
      ebb.stopProcesses();
    }

    assertThat(reminders).containsExactly("17", "17", "expired");
  }
}
