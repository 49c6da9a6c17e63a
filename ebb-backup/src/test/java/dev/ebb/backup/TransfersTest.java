package dev.ebb.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.deploy.ContentStore;
import dev.ebb.state.objects.DirectoryObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransfersTest {
  @Test
  void copiesOneJarOrFileAtATime(@TempDir Path directory) throws IOException {
    var source = new DirectoryObjectStore(directory.resolve("source"));
    var target = new DirectoryObjectStore(directory.resolve("target"));
    source.initialize();
    target.initialize();
    var contents = new ContentStore(source);
    List<String> hashes =
        List.of(contents.putContent(new byte[1]), contents.putContent(new byte[2]));
    var startedTransfers = new ArrayList<Runnable>();

    CompletableFuture<Void> copies =
        new Transfers(startedTransfers::add, directory).startContentCopy(source, hashes, target);

    assertThat(startedTransfers).hasSize(1);
    startedTransfers.getFirst().run();
    assertThat(copies).isCompleted();
    assertThat(new ContentStore(target).listHashes()).containsExactlyInAnyOrderElementsOf(hashes);
  }
}
