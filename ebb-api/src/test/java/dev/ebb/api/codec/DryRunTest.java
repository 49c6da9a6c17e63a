package dev.ebb.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class DryRunTest {
  private static final String TEXT = "x".repeat(10_000);

  private sealed interface Shape {}

  private record Point(int x, long y) implements Shape {}

  private record Label(Point anchor, String text, @Nullable Bytes icon) implements Shape {}

  private record Drawing(Shape first, List<Shape> others) {}

  private record Box(Object content, String name) {}

  static Stream<Arguments> listRefusedValues() {
    Codec<Drawing> drawings = Codecs.ofRecord(Drawing.class);
    var point = new Point(1, 2);
    return Stream.of(
        Arguments.of(drawings, new Drawing(null, List.of())),
        Arguments.of(drawings, new Drawing(new Label(null, "", null), List.of())),
        Arguments.of(drawings, new Drawing(new Label(point, null, null), List.of())),
        Arguments.of(drawings, new Drawing(point, Arrays.asList(point, null))),
        Arguments.of(Codecs.ofFields(Box.class), new Box(Thread.currentThread(), "")));
  }

  static Stream<Arguments> listLargeValues() {
    var point = new Point(1, 2);
    var label = new Label(point, TEXT, Bytes.encodeUtf8(TEXT));
    return Stream.of(
        Arguments.of(Codecs.STRING, TEXT),
        Arguments.of(Codecs.ofSealed(Shape.class), label),
        Arguments.of(Codecs.ofRecord(Drawing.class), new Drawing(label, List.of(point, label))),
        Arguments.of(Codecs.ofFields(Box.class), new Box(List.of(TEXT), null)));
  }

  @ParameterizedTest
  @MethodSource("listRefusedValues")
  void throwsWhatTheCodecThrows(Codec<Object> codec, Object value) {
    Throwable expected = catchThrowable(() -> codec.toByteArray(value));

    assertThatThrownBy(() -> new DryRun(codec).checkValue(value))
        .hasSameClassAs(expected)
        .hasMessage(expected.getMessage());
  }

  @ParameterizedTest
  @MethodSource("listLargeValues")
  void measuresEachValueByItself(Codec<Object> codec, Object value) {
    var dryRun = new DryRun(codec);
    long length = codec.toByteArray(value).length;
    dryRun.checkValue(value);

    assertThat(dryRun.measureValue(value)).isBetween(length - 32, length + 32);
  }
}
