package dev.ebb.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HostResolverTest {
  private final NettyEventLoop loop = new NettyEventLoop("resolver", failure -> {});
  private volatile HostResolver.Lookup dns;
  private final HostResolver resolver = new HostResolver(host -> dns.findAddress(host));

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void keepsTheLatestAddressWhileLookupsFail() throws Exception {
    dns = HostResolverTest::failLookup;
    assertThatThrownBy(this::resolveHost).hasRootCauseInstanceOf(UnknownHostException.class);
    dns = _ -> InetAddress.ofLiteral("127.0.0.2");
    assertThat(resolveHost()).isEqualTo("127.0.0.2");

    dns = HostResolverTest::failLookup;
    assertThat(resolveHost()).isEqualTo("127.0.0.2");
  }

  @Test
  @Timeout(60)
  void doesNotWaitForALookupThatHangsAndAdoptsItsAnswer() throws Exception {
    dns = _ -> InetAddress.ofLiteral("127.0.0.2");
    resolveHost();
    var answer = new CompletableFuture<InetAddress>();
    var hasStarted = new CountDownLatch(1);
    dns =
        _ -> {
          hasStarted.countDown();
          return answer.join();
        };
    assertThat(resolveHost()).isEqualTo("127.0.0.2");

    hasStarted.await();
    answer.complete(InetAddress.ofLiteral("127.0.0.3"));
    dns = HostResolverTest::failLookup;
    while (!resolveHost().equals("127.0.0.3")) {
      Thread.sleep(1);
    }
  }

  private String resolveHost() throws Exception {
    return CompletableFuture.completedFuture(new Address("node", 1))
        .thenComposeAsync(address -> resolver.resolveAddress(address, loop), loop)
        .get(1, TimeUnit.MINUTES)
        .getAddress()
        .getHostAddress();
  }

  private static InetAddress failLookup(String host) throws UnknownHostException {
    throw new UnknownHostException(host);
  }
}
