package dev.ebb.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.RunFile;
import dev.ebb.state.StateExport;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class StateCopyTest {
  private final FakeExport export = new FakeExport();
  private final StateCopy copy = new StateCopy(export);

  @Test
  void leavesATaskAloneWhileTheRestGrowsLittle() throws IOException {
    export.remainingBytes += 8 << 20;
    copy.readChunk();

    assertThat(copy.shouldConverge()).isFalse();
    assertThat(export.maxRemainingBytes).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void pacesASmallRestUntilItStopsShrinking() throws IOException {
    for (export.remainingBytes = 3 << 20; export.remainingBytes > 1 << 20; ) {
      export.remainingBytes -= copy.readChunk().length();
      assertThat(copy.shouldConverge()).isFalse();
    }

    for (int count = 0; count < 3; count++) {
      copy.readChunk();
    }

    assertThat(copy.shouldConverge()).isTrue();
  }

  @Test
  void throttlesATaskThatOutrunsItsCopy() throws IOException {
    export.remainingBytes += 33 << 20;
    assertThat(copy.shouldConverge()).isTrue();
    copy.startConvergence();
    copy.readChunk();
    copy.readChunk();

    assertThat(export.maxRemainingBytes).isLessThan(export.remainingBytes);
  }

  private static final class FakeExport implements StateExport {
    long remainingBytes = 64 << 20;
    long maxRemainingBytes = Long.MAX_VALUE;

    @Override
    public List<ObjectRange> getWorkingSet() {
      return List.of();
    }

    @Override
    public Bytes omitWorkingSet() {
      return Bytes.EMPTY;
    }

    @Override
    public List<RunFile> getRuns() {
      return List.of();
    }

    @Override
    public Bytes readChunk(int maxBytes) {
      return Bytes.wrap(new byte[maxBytes]);
    }

    @Override
    public long getRemainingBytes() {
      return remainingBytes;
    }

    @Override
    public void limitRemainingBytes(long byteCount) {
      maxRemainingBytes = byteCount;
    }

    @Override
    public void close() {}
  }
}
