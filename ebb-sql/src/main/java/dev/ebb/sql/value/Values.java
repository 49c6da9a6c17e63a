package dev.ebb.sql.value;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The order of values with one representation. */
public final class Values {
  private Values() {}

  /** Orders NULL first, strings by their code points, and rows and arrays by their elements. */
  public static int compareValues(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left != null, right != null);
    }
    return switch (left) {
      case Long integer -> Long.compare(integer, (Long) right);
      case String text -> compareCodePoints(text, (String) right);
      case Instant time -> time.compareTo((Instant) right);
      case BigDecimal decimal -> decimal.compareTo((BigDecimal) right);
      case Double real -> Double.compare(real, (Double) right);
      case Boolean flag -> Boolean.compare(flag, (Boolean) right);
      default -> Arrays.compare((Object[]) left, (Object[]) right, Values::compareValues);
    };
  }

  public static @Nullable Object[] selectColumns(@Nullable Object[] row, int[] indexes) {
    var selected = new @Nullable Object[indexes.length];
    for (int position = 0; position < indexes.length; position++) {
      selected[position] = row[indexes[position]];
    }
    return selected;
  }

  public static boolean haveEqualColumns(
      @Nullable Object[] left, @Nullable Object[] right, int[] indexes) {
    for (int index : indexes) {
      if (!Objects.deepEquals(left[index], right[index])) {
        return false;
      }
    }
    return true;
  }

  public static int[] toIndexArray(List<Integer> indexes) {
    return indexes.stream().mapToInt(Integer::intValue).toArray();
  }

  private static int compareCodePoints(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }
}
