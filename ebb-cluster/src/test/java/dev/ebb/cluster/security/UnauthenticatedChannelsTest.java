package dev.ebb.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.system.NettyEventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnauthenticatedChannelsTest {
  @Test
  void closesTheOldestUnauthenticatedChannelAtTheLimit() {
    List<EmbeddedChannel> channels =
        Stream.generate(EmbeddedChannel::new).limit(UnauthenticatedChannels.MAX_COUNT + 2).toList();
    try (var loop = new NettyEventLoop("test", _ -> {})) {
      Runnable addChannels =
          () -> {
            var unauthenticated = new UnauthenticatedChannels(loop);
            unauthenticated.add(channels.getFirst());
            unauthenticated.remove(channels.getFirst());
            channels.stream().skip(1).forEach(unauthenticated::add);
          };
      CompletableFuture.runAsync(addChannels, loop).join();
      assertThat(channels)
          .filteredOn(channel -> !channel.isOpen())
          .containsExactly(channels.get(1));
    }
  }
}
