package dev.ebb.state.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.io.DiskFile;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

final class LocalFilesTest {
  private final Machine machine = new Simulation(1).addMachine("worker");
  private final LocalFiles files =
      new LocalFiles(machine.getDisk("state"), new Background(machine.getLoop()));

  @Test
  void closesIdleFilesBeyondTheLimitAndKeepsTheirHandlesUsable() throws IOException {
    var copies = new ArrayList<LocalFile>();
    var handles = new ArrayList<DiskFile>();
    for (int index = 0; index <= LocalFiles.MAX_OPEN_FILE_COUNT; index++) {
      copies.add(files.acquire(index + LocalFiles.SUFFIX));
      handles.add(copies.getLast().open());
      handles.getLast().write(ByteBuffer.wrap(new byte[] {1}), 0);
    }

    files.deleteUnusedFiles(1);
    files.deleteUnusedFiles(1);
    assertThat(copies).noneMatch(LocalFile::isOpen);

    handles.getFirst().write(ByteBuffer.wrap(new byte[] {2}), 1);
    assertThat(copies.getFirst().read(0, new byte[2], 2).toByteArray()).containsExactly(1, 2);
  }

  @Test
  void handleOfADeletedFileDoesNotCreateItAgain() throws IOException {
    LocalFile copy = files.acquire("a" + LocalFiles.SUFFIX);
    DiskFile handle = copy.open();
    copy.delete();

    assertThatThrownBy(handle::getSize).isInstanceOf(IOException.class);
  }
}
