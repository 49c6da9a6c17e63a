package dev.ebb.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CpuSetTest {
  @Test
  void selectsTheLowestOfTheLeastUsedCpus() {
    CpuSet cpuSet = CpuSet.parse("8,2-3");
    assertThat(cpuSet.selectLeastUsed(List.of())).isEqualTo(2);
    assertThat(cpuSet.selectLeastUsed(List.of(2, 8))).isEqualTo(3);
    assertThat(cpuSet.selectLeastUsed(List.of(2, 3, 8, 2))).isEqualTo(3);
  }
}
