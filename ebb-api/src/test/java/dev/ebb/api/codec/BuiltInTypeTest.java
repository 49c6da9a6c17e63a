package dev.ebb.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.compat.CodecRules;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.SimpleTimeZone;
import java.util.TimeZone;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BuiltInTypeTest {
  private static final Codec<Pattern> PATTERN = Codecs.ofFields(Pattern.class);

  @ParameterizedTest
  @ValueSource(strings = {"ID-abc", "ID-(?i)abc", "(?i)ID-(?-i)abc", "ID-(?i:abc)", "ID (?x)- abc"})
  void keepsWhatAPatternMatches(String text) {
    for (int flags : new int[] {0, Pattern.CASE_INSENSITIVE, Pattern.COMMENTS, Pattern.LITERAL}) {
      Pattern pattern = Pattern.compile(text, flags);
      Pattern copy = copyValue(PATTERN, copyValue(PATTERN, pattern));

      for (String input : List.of("ID-abc", "id-abc", "ID-ABC", "id-ABC", "ID -abc", text)) {
        assertThat(copy.matcher(input).matches()).isEqualTo(pattern.matcher(input).matches());
      }
    }
  }

  @Test
  void keepsTheBytesOfAPatternInAKeyAndInAVersionOfTheFourthRelease() {
    Pattern pattern = Pattern.compile("ID-(?i)abc");
    byte[] expected = PATTERN.toByteArray(Pattern.compile(pattern.pattern(), pattern.flags()));
    var key = new Encoder();
    KeyEncoding.encodeKey(PATTERN, pattern, key);

    assertThat(key.toByteArray()).isEqualTo(expected);
    assertThat(CodecRules.FOURTH_RELEASE.call(() -> PATTERN.toByteArray(pattern)))
        .isEqualTo(expected);
  }

  @Test
  void refusesTimeZoneWhoseIdSelectsOtherRules() {
    Codec<TimeZone> codec = Codecs.ofFields(TimeZone.class);
    var custom = new SimpleTimeZone(3_600_000, "Plant");
    TimeZone shifted = TimeZone.getTimeZone("Europe/Paris");
    shifted.setRawOffset(0);

    assertThatThrownBy(() -> codec.toByteArray(custom)).hasMessageContaining("time zone Plant");
    assertThatThrownBy(() -> codec.toByteArray(shifted)).hasMessageContaining("Europe/Paris");
    assertThatThrownBy(
            () -> Codecs.ofFields(Calendar.class).toByteArray(new GregorianCalendar(custom)))
        .hasMessageContaining("time zone Plant");
    assertThat(copyValue(codec, new SimpleTimeZone(0, "UTC")).getID()).isEqualTo("UTC");
    for (String id : TimeZone.getAvailableIDs()) {
      assertThat(copyValue(codec, TimeZone.getTimeZone(id))).isEqualTo(TimeZone.getTimeZone(id));
    }
  }

  @Test
  void keepsTheGregorianChangeOfACalendar() {
    Calendar calendar = GregorianCalendar.from(ZonedDateTime.parse("1500-03-01T00:00Z"));

    Calendar copy = copyValue(Codecs.ofFields(Calendar.class), calendar);

    assertThat(copy.equals(calendar)).isTrue();
    assertThat(copy.get(Calendar.DAY_OF_MONTH)).isEqualTo(1);
  }

  private static <T> T copyValue(Codec<T> codec, T value) {
    return codec.fromByteArray(codec.toByteArray(value));
  }
}
