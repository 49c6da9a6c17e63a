package dev.ebb.planner;

/**
 * Estimates the offered rate while producers are throttled. The admitted rate then follows the
 * capacity: it is too low at first, and too high in the catch-up. Only its mean since the start of
 * the episode is a lower bound.
 */
final class ThrottlingEpisode {
  private static final double MIN_MEAN_SECONDS = 1.5;

  /** The rate that a lasting overload is assumed to hide, relative to the processed rate. */
  private static final double ASSUMED_GROWTH = 1.7;

  private static final double FIRST_GUESS_SECONDS = 2.5;

  /** The time for new workers to arrive and to show whether a guess was high enough. */
  private static final double GUESS_INTERVAL_SECONDS = 15;

  /** A guess is needless while the estimate explains the overload, by this margin. */
  private static final double EXPLAINED_RATIO = 1.25;

  private static final double MAX_BACKLOG_SECONDS = 10;

  private double knownRate;
  private double guessedRate;
  private double seconds;
  private double admittedRecords;
  private double producerBacklog;
  private double nextGuessSeconds = FIRST_GUESS_SECONDS;

  ThrottlingEpisode(double earlierRate) {
    knownRate = earlierRate;
  }

  /** Adds {@code sample}, during which an earlier ramp would have added {@code rateIncrease}. */
  void addSample(ClusterSample sample, double rateIncrease, double elapsedSeconds) {
    seconds += elapsedSeconds;
    admittedRecords += sample.ingressRate() * elapsedSeconds;
    knownRate += rateIncrease;
    if (seconds >= MIN_MEAN_SECONDS) {
      knownRate = Math.max(knownRate, admittedRecords / seconds);
    }
    boolean isCatchingUp = producerBacklog > 0 && sample.processedRate() > getAssumedRate();
    if (sample.isOverloaded()
        && !isCatchingUp
        && seconds >= nextGuessSeconds
        && getAssumedRate() < EXPLAINED_RATIO * sample.processedRate()) {
      guessedRate = ASSUMED_GROWTH * sample.processedRate();
      nextGuessSeconds = seconds + GUESS_INTERVAL_SECONDS;
    }
    if (producerBacklog == 0 && seconds > GUESS_INTERVAL_SECONDS) {
      guessedRate = Math.max(guessedRate, sample.processedRate());
    }
    producerBacklog =
        Math.clamp(
            producerBacklog + (getAssumedRate() - sample.ingressRate()) * elapsedSeconds,
            0,
            MAX_BACKLOG_SECONDS * getAssumedRate());
  }

  /** Returns the offered rate that there is evidence for. */
  double getKnownRate() {
    return knownRate;
  }

  double getSeconds() {
    return seconds;
  }

  double getAssumedRate() {
    return Math.max(knownRate, guessedRate);
  }

  /** Returns the time that the records which still wait in the producers took to arrive. */
  double getProducerBacklogSeconds() {
    return Rates.divideOrZero(producerBacklog, getAssumedRate());
  }
}
