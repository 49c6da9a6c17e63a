package dev.ebb.sql.operator;

import dev.ebb.api.KeyedContext;
import dev.ebb.sql.plan.AggregateFunction;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.Numbers;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code SUM} and {@code AVG}. The sum is exact, so it depends neither on the order of the values
 * nor on those that have been retracted. The slots are the count of the values, and then the sum's.
 */
abstract sealed class SumAccumulator implements Accumulator {
  /** Selects the stored form of any length. */
  private static final int UNBOUNDED_PRECISION = 1000;

  final SqlType type;
  final int sumSlot;
  private final CountAccumulator count;
  private final boolean isAverage;

  private SumAccumulator(Relation.Aggregate.Call call, int firstSlot) {
    type = call.type();
    sumSlot = firstSlot + 1;
    count = new CountAccumulator(firstSlot);
    isAverage = call.function() == AggregateFunction.AVG;
  }

  static SumAccumulator create(Relation.Aggregate.Call call, SqlType valueType, int firstSlot) {
    return switch (valueType.kind()) {
      case DOUBLE -> new OfDoubles(call, firstSlot);
      case DECIMAL -> new OfDecimals(call, valueType.scale(), firstSlot);
      default -> new OfIntegers(call, firstSlot);
    };
  }

  @Override
  public final void addValue(
      Object value, int weight, @Nullable Object[] slots, KeyedContext<?, ?> context) {
    count.addValue(value, weight, slots, context);
    addToSum(value, weight, slots);
  }

  @Override
  public final @Nullable Object getResult(@Nullable Object[] slots) {
    long valueCount = count.getCount(slots);
    return valueCount == 0 ? null : divideSum(slots, isAverage ? valueCount : 1);
  }

  abstract void addToSum(Object value, int weight, @Nullable Object[] slots);

  abstract Object divideSum(@Nullable Object[] slots, long divisor);

  final BigDecimal getDecimalSum(@Nullable Object[] slots) {
    return slots[sumSlot] instanceof BigDecimal sum ? sum : BigDecimal.ZERO;
  }

  /** Keeps a sum that wraps around, and the multiple of 2^64 that it lacks. */
  private static final class OfIntegers extends SumAccumulator {
    OfIntegers(Relation.Aggregate.Call call, int firstSlot) {
      super(call, firstSlot);
    }

    @Override
    public List<SqlType> listSlotTypes() {
      return List.of(SqlType.BIGINT, SqlType.BIGINT, SqlType.BIGINT);
    }

    @Override
    void addToSum(Object value, int weight, @Nullable Object[] slots) {
      long addend = (Long) value;
      long oldSum = Accumulator.getLong(slots, sumSlot);
      long newSum = oldSum + weight * addend;
      int direction = weight * Long.signum(addend);
      slots[sumSlot] = newSum;
      if (Long.compare(newSum, oldSum) != direction) {
        slots[sumSlot + 1] = Accumulator.getLong(slots, sumSlot + 1) + direction;
      }
    }

    @Override
    Object divideSum(@Nullable Object[] slots, long divisor) {
      long sum = Accumulator.getLong(slots, sumSlot);
      long wrapCount = Accumulator.getLong(slots, sumSlot + 1);
      if (wrapCount == 0) {
        return Numbers.fitInteger(divisor == 1 ? sum : sum / divisor, type);
      }
      BigInteger exactSum =
          BigInteger.valueOf(wrapCount).shiftLeft(Long.SIZE).add(BigInteger.valueOf(sum));
      return Numbers.fitInteger(new BigDecimal(exactSum.divide(BigInteger.valueOf(divisor))), type);
    }
  }

  private static final class OfDecimals extends SumAccumulator {
    private final int valueScale;

    OfDecimals(Relation.Aggregate.Call call, int valueScale, int firstSlot) {
      super(call, firstSlot);
      this.valueScale = valueScale;
    }

    @Override
    public List<SqlType> listSlotTypes() {
      return List.of(SqlType.BIGINT, SqlType.ofDecimal(UNBOUNDED_PRECISION, valueScale));
    }

    @Override
    void addToSum(Object value, int weight, @Nullable Object[] slots) {
      var addend = (BigDecimal) value;
      slots[sumSlot] = getDecimalSum(slots).add(weight > 0 ? addend : addend.negate());
    }

    @Override
    Object divideSum(@Nullable Object[] slots, long divisor) {
      BigDecimal sum = getDecimalSum(slots);
      return Numbers.fitDecimal(
          divisor == 1
              ? sum
              : sum.divide(BigDecimal.valueOf(divisor), type.scale(), RoundingMode.HALF_UP),
          type);
    }
  }

  /** Keeps an odd integer or 0, and the power of two by which it must be multiplied. */
  private static final class OfDoubles extends SumAccumulator {
    /** Enough for a double's bits, its rounding bit, and a bit that stands for all lower ones. */
    private static final int KEPT_BITS = Double.PRECISION + 2;

    OfDoubles(Relation.Aggregate.Call call, int firstSlot) {
      super(call, firstSlot);
    }

    @Override
    public List<SqlType> listSlotTypes() {
      return List.of(SqlType.BIGINT, SqlType.ofDecimal(UNBOUNDED_PRECISION, 0), SqlType.INT);
    }

    @Override
    void addToSum(Object value, int weight, @Nullable Object[] slots) {
      double addend = weight * (Double) value;
      int addendExponent = Math.getExponent(addend) - (Double.PRECISION - 1);
      int sumExponent = (int) Accumulator.getLong(slots, sumSlot + 1);
      int exponent = Math.min(addendExponent, sumExponent);
      BigInteger sum =
          BigInteger.valueOf((long) Math.scalb(addend, -addendExponent))
              .shiftLeft(addendExponent - exponent)
              .add(getDecimalSum(slots).unscaledValue().shiftLeft(sumExponent - exponent));
      int zeroCount = sum.signum() == 0 ? -exponent : sum.getLowestSetBit();
      slots[sumSlot] = new BigDecimal(sum.shiftRight(zeroCount));
      slots[sumSlot + 1] = (long) exponent + zeroCount;
    }

    @Override
    Object divideSum(@Nullable Object[] slots, long divisor) {
      BigInteger sum = getDecimalSum(slots).unscaledValue();
      int droppedBits = Math.max(0, sum.abs().bitLength() - KEPT_BITS);
      // The integer is odd, so any dropped bits are not all zero.
      long magnitude = sum.abs().shiftRight(droppedBits).longValue() | Integer.signum(droppedBits);
      int exponent = (int) Accumulator.getLong(slots, sumSlot + 1) + droppedBits;
      return Numbers.fitDouble(sum.signum() * Math.scalb((double) magnitude, exponent) / divisor);
    }
  }
}
