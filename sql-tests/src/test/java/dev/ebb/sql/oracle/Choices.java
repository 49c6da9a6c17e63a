package dev.ebb.sql.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The random choices of one seed. */
final class Choices {
  private final RandomGenerator random;

  /** Extreme values of one kind must meet each other, so each seed prefers one kind. */
  private final int theme;

  Choices(long seed) {
    random = new SplittableRandom(seed);
    theme = random.nextInt(6);
  }

  boolean chooseExtreme() {
    return chooseWithPercent(theme % 2 == 0 ? 15 : 50);
  }

  /** Mostly returns this seed's own of three {@code groups}. */
  <T> T chooseThemed(List<T> groups) {
    return chooseWithPercent(80) ? groups.get(theme / 2) : chooseFrom(groups);
  }

  int chooseInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  boolean chooseWithPercent(int percent) {
    return random.nextInt(100) < percent;
  }

  <T> T chooseFrom(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  String chooseText(String... options) {
    return chooseFrom(List.of(options));
  }

  <T> List<T> createList(int minSize, int maxSize, Supplier<T> factory) {
    return Stream.generate(factory).limit(chooseInt(minSize, maxSize)).toList();
  }

  /** Returns some elements of {@code options}, in a random order. */
  <T> List<T> chooseSubset(List<T> options, int minSize, int maxSize) {
    var shuffled = new ArrayList<>(options);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(options.size(), chooseInt(minSize, maxSize)));
  }
}
