package dev.ebb.gateway.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StateBudgetTest {
  private static final String STATE = "1".repeat(7 << 20);
  private static final List<String> TWO_KEYS = List.of("a", "b");

  private final StateBudget budget = new StateBudget();
  @AutoClose private FakeRpcCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new FakeRpcCluster(1, _ -> new RpcMessage.State(STATE));
  }

  @Test
  void refusesReadsUntilEarlierStatesAreSent() {
    StateBudget.Reservation first = budget.createReservation();
    assertThat(readStates(TWO_KEYS, first)).hasSize(2);
    assertThat(readStates(TWO_KEYS, budget.createReservation())).hasSize(2);

    assertRefused(
        () -> readStates(TWO_KEYS, budget.createReservation()), RpcException.Kind.OVERLOADED);
    assertRefused(
        () -> cluster.getClient().readState("stage", "a", budget.createReservation()),
        RpcException.Kind.OVERLOADED);

    first.release();
    assertThat(readStates(List.of("a"), budget.createReservation())).hasSize(1);
  }

  @Test
  void refusesARequestWhoseOwnStatesAreTooLarge() {
    assertRefused(
        () -> readStates(List.of("a", "b", "c"), budget.createReservation()),
        RpcException.Kind.INVALID);
  }

  private List<String> readStates(List<String> keys, StateBudget.Reservation memory) {
    return cluster.getClient().readStates("stage", keys, memory);
  }

  private static void assertRefused(ThrowingCallable read, RpcException.Kind expected) {
    assertThatThrownBy(read)
        .isInstanceOfSatisfying(
            RpcException.class, refusal -> assertThat(refusal.getKind()).isEqualTo(expected));
  }
}
