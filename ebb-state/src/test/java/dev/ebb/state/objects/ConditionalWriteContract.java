package dev.ebb.state.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.ObjectStore;
import java.io.IOException;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** What every {@link ObjectStore} promises of its conditional writes. */
interface ConditionalWriteContract {
  ObjectStore getStore();

  @Test
  default void writesOnlyIfThePreconditionHolds() throws IOException {
    ObjectStore store = getStore();
    String name = "conditional/object";
    assertThat(store.findTagged(name)).isEmpty();

    String firstEtag = store.putIfMatch(name, new byte[] {1}, null).orElseThrow();
    assertThat(store.putIfAbsent(name, new byte[] {2})).containsExactly(1);
    String secondEtag = store.putIfMatch(name, new byte[] {3}, firstEtag).orElseThrow();

    assertThat(store.putIfMatch(name, new byte[] {4}, firstEtag)).isEmpty();
    assertThat(store.putIfMatch("conditional/absent", new byte[] {5}, firstEtag)).isEmpty();
    assertThat(store.findTagged(name))
        .contains(new ObjectStore.TaggedContent(Bytes.wrap(new byte[] {3}), secondEtag));
    assertThat(store.listObjects("conditional/")).containsExactly(name);
  }

  @Test
  default void losesNoConcurrentUpdate() throws Exception {
    int updateCount = 40;
    String name = "concurrent/counter";
    getStore().put(name, new byte[] {0});
    Callable<Byte> update = () -> incrementCounter(name);

    try (var executor = Executors.newFixedThreadPool(8)) {
      assertThat(executor.invokeAll(Collections.nCopies(updateCount, update)))
          .extracting(Future::get)
          .doesNotHaveDuplicates();
    }

    assertThat(getStore().get(name)).containsExactly(updateCount);
  }

  private byte incrementCounter(String name) throws IOException {
    while (true) {
      ObjectStore.TaggedContent current = getStore().findTagged(name).orElseThrow();
      byte[] next = {(byte) (current.content().toByteArray()[0] + 1)};
      if (getStore().putIfMatch(name, next, current.etag()).isPresent()) {
        return next[0];
      }
    }
  }
}
