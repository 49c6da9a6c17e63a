package dev.ebb.admin.profile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.admin.profile.Profile.MethodTime;
import dev.ebb.admin.profile.StackSample.Frame;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProfileTest {
  @Test
  void chargesLibraryCallsToThePipelinesInnermostMethod() {
    var outer = new Frame("a.Stage.process", true);
    var inner = new Frame("a.Shape.<init>", true);
    List<StackSample> samples =
        List.of(
            new StackSample(
                List.of(outer, inner, inner, new Frame("java.lang.Math.pow", false)),
                3_000_000_000L),
            new StackSample(List.of(outer), 1_000_000_000),
            new StackSample(List.of(), 2_000_000_000));

    Profile profile = Profile.summarizeSamples(1, 10, samples);

    assertThat(profile.methods())
        .containsExactly(
            new MethodTime(inner.method(), 3, 3), new MethodTime(outer.method(), 1, 4));
    assertThat(profile.engineSeconds()).isEqualTo(2);
    assertThat(profile.flameGraph())
        .contains("a.Shape.&lt;init&gt;: 3.00 s, 75.0%")
        .doesNotContain("<init>");
  }
}
