package dev.ebb.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Command.RecordFailedCall.Action;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.keyed.compat.ChangedKeyError;
import org.junit.jupiter.api.Test;

/** The errors are created in the engine's package, as their stack traces show. */
class CallFailureTest {
  @Test
  void stopsOnlyTaskAtChangedKey() {
    var error = new ChangedKeyError("stage 'count' gets a changed key");
    var failure = CallFailure.ofError(new TaskId(0, 0), new CallGuard(Runnable::run), error);

    assertThat(CallFailure.mustEndProcess(error)).isFalse();
    assertThat(failure.action()).isEqualTo(Action.STOP);
  }

  @Test
  void endsProcessAtOtherErrorOfEngine() {
    assertThat(CallFailure.mustEndProcess(new LinkageError())).isTrue();
  }
}
