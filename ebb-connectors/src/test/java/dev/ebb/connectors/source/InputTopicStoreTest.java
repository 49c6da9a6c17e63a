package dev.ebb.connectors.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.gateway.rpc.RpcException;
import dev.ebb.gateway.rpc.RpcException.Kind;
import org.junit.jupiter.api.Test;

class InputTopicStoreTest {
  private int callCount;

  @Test
  void repeatsACallThatBackpressureRefuses() {
    assertThat(InputTopicStore.callWithRetries(() -> failCalls(20, Kind.OVERLOADED))).isEqualTo(21);
  }

  @Test
  void failsIfBackpressureDoesNotEnd() {
    assertThatThrownBy(
            () -> InputTopicStore.callWithRetries(() -> failCalls(1000, Kind.OVERLOADED)))
        .isInstanceOf(RpcException.class);
  }

  @Test
  void repeatsNoOtherFailure() {
    assertThatThrownBy(() -> InputTopicStore.callWithRetries(() -> failCalls(1, Kind.CONFLICT)))
        .isInstanceOf(RpcException.class);
  }

  private int failCalls(int failureCount, Kind kind) {
    if (++callCount <= failureCount) {
      throw new RpcException(kind, "refused");
    }
    return callCount;
  }
}
