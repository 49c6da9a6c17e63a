package dev.ebb.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.LogCommand;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Segment;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogDirectoryTest {
  private static final Incarnation WRITER = new Incarnation(new NodeId(1), 1);
  private static final List<Incarnation> REPLICAS =
      List.of(WRITER, new Incarnation(new NodeId(2), 2));

  private final LogDirectory directory = new LogDirectory();
  private boolean isFenced;

  @BeforeEach
  void createLog() {
    directory.createLog(WRITER);
  }

  @Test
  void delayedCommandsDoNotResurrectTruncatedSegment() {
    assertThat(registerSegment(0)).isTrue();
    assertThat(registerSegment(0)).isTrue();
    assertThat(closeSegment(0, 0, 10)).isTrue();
    directory.truncate(WRITER, 10);

    assertThat(registerSegment(0)).isFalse();
    assertThat(closeSegment(0, 0, 10)).isTrue();
    assertThat(apply(new LogCommand.ReplaceReplicas(WRITER, 0, REPLICAS))).isFalse();
    assertThat(InMemoryMetadata.hasReplicasOn(directory, WRITER.node())).isFalse();
  }

  @Test
  void truncationDropsOnlyWholeClosedSegments() {
    List.of(0, 1, 2).forEach(this::registerSegment);
    closeSegment(1, 0, 10);
    closeSegment(0, 10, 20);
    directory.truncate(WRITER, 19);
    assertThat(getLog().startIndex()).isEqualTo(10);

    directory.truncate(WRITER, LogRange.OPEN);
    assertThat(getLog().startIndex()).isEqualTo(20);
    assertThat(getLog().segments()).containsExactly(new Segment(2, REPLICAS, null));
  }

  @Test
  void onlyFirstCompleteSealOfFencedWriterCounts() {
    List.of(0, 1).forEach(this::registerSegment);
    var used = new Segment(0, REPLICAS, new Segment.Extent(0, 5));
    var unused = new Segment(1, REPLICAS, Segment.Extent.EMPTY);
    var seal = new LogCommand.SealLog(WRITER, 5, List.of(used, unused));
    assertThat(apply(seal)).isFalse();

    isFenced = true;
    assertThat(registerSegment(2)).isFalse();
    assertThat(closeSegment(0, 0, 3)).isFalse();
    assertThat(apply(new LogCommand.SealLog(WRITER, 5, List.of(used)))).isFalse();
    assertThat(apply(seal)).isTrue();
    assertThat(apply(new LogCommand.SealLog(WRITER, 9, List.of()))).isTrue();
    assertThat(getLog()).isEqualTo(new LogMetadata(WRITER, 0, 0, 5, 2, List.of(used)));
    assertThat(new LogDirectory(directory.getLogs(), List.of()).getLogs())
        .containsExactly(getLog());
  }

  @Test
  void deletesSealedLogOnlyWhenNoRangeRefersToIt() {
    isFenced = true;
    apply(new LogCommand.SealLog(WRITER, 0, List.of()));
    directory.truncate(WRITER, 100);
    assertThat(apply(new LogCommand.ConfirmDeletion(WRITER))).isFalse();

    directory.truncate(WRITER, LogRange.OPEN);
    assertThat(apply(new LogCommand.ConfirmDeletion(WRITER))).isTrue();
  }

  private boolean registerSegment(long number) {
    return apply(new LogCommand.RegisterSegment(WRITER, number, REPLICAS));
  }

  private boolean closeSegment(long number, long startIndex, long endIndex) {
    return apply(
        new LogCommand.CloseSegment(WRITER, number, new Segment.Extent(startIndex, endIndex)));
  }

  private boolean apply(LogCommand command) {
    return directory.apply(command, _ -> isFenced).isAccepted();
  }

  private LogMetadata getLog() {
    return directory.getLog(WRITER).orElseThrow();
  }
}
