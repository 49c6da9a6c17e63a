package dev.ebb.planner.synthetic;

/** The fleet's daily load, with an hour played in a given number of seconds. */
public record Day(double secondsPerHour, double peakRate) {
  private static final int[] HOURS = {0, 4, 5, 6, 7, 9, 11, 16, 18, 21, 24};
  private static final double[] RATES = {
    150, 150, 400, 1500, 2000, 2000, 1100, 1200, 800, 300, 150
  };

  public int getDurationSeconds() {
    return (int) (24 * secondsPerHour);
  }

  public double getRate(int second) {
    double hour = second / secondsPerHour;
    int index = 1;
    while (HOURS[index] < hour) {
      index++;
    }
    double fraction = (hour - HOURS[index - 1]) / (HOURS[index] - HOURS[index - 1]);
    return peakRate / 2000 * (RATES[index - 1] + fraction * (RATES[index] - RATES[index - 1]));
  }
}
