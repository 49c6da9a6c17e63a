package dev.ebb.peers.operators;

import static dev.ebb.peers.operators.Operators.MAX_DISORDER_MS;

import dev.ebb.api.Windows;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Prints one line for each operator, and exits with 1 if any differs between the engines. */
public final class OperatorComparison {
  private static final int EVENT_COUNT = 20_000;

  private interface Job {
    List<String> listOutputs(Operators engine) throws Exception;
  }

  private OperatorComparison() {}

  /** The only argument is the seed of the inputs and the durations. */
  public static void main(String[] arguments) throws Exception {
    var random = new SplittableRandom(Long.parseLong(arguments[0]));
    // Which records of a join are late depends on how Flink interleaves its inputs.
    List<Event> timely = Event.generateEvents(random, EVENT_COUNT, MAX_DISORDER_MS);
    List<Event> delayed = Event.generateEvents(random, EVENT_COUNT, 3 * MAX_DISORDER_MS);
    // Flink's view of the versions drops one that follows a later one.
    List<Event> ordered =
        timely.stream()
            .sorted(
                Comparator.comparingLong(
                    event -> event.timeMs() - (event.isLeft() ? event.id() % MAX_DISORDER_MS : 0)))
            .toList();
    long lowerMs = (long) Event.STEP_MS * random.nextInt(-30, 10);
    long upperMs = lowerMs + (long) Event.STEP_MS * random.nextInt(10, 40);
    long sizeMs = (long) Event.STEP_MS * random.nextInt(5, 40);
    // The engines call other records of overlapping windows late, and only Flink merges sessions
    // that touch.
    long fullLatenessMs = 2 * MAX_DISORDER_MS;
    var sliding = new Windows.Sliding(3 * sizeMs, sizeMs);
    var sessions = new Windows.Sessions(sizeMs + 1);

    var jobs = new TreeMap<String, Job>();
    jobs.put("intervalJoin, inner", each -> each.joinIntervals(timely, lowerMs, upperMs, false));
    jobs.put("intervalJoin, left", each -> each.joinIntervals(timely, lowerMs, upperMs, true));
    jobs.put("temporalJoin, inner", each -> each.joinVersions(ordered, false));
    jobs.put("temporalJoin, left", each -> each.joinVersions(ordered, true));
    jobs.put(
        "allowLateness, tumbling",
        each -> each.sumWindows(delayed, new Windows.Sliding(sizeMs, sizeMs), MAX_DISORDER_MS));
    jobs.put("allowLateness, sliding", each -> each.sumWindows(delayed, sliding, fullLatenessMs));
    jobs.put("allowLateness, sessions", each -> each.sumWindows(delayed, sessions, fullLatenessMs));
    jobs.put("deduplicate, by arrival", each -> each.deduplicate(delayed, false));
    jobs.put("deduplicate, in event time", each -> each.deduplicate(delayed, true));
    boolean areEqual = true;
    for (var job : jobs.entrySet()) {
      areEqual &= compareOutputs(job.getKey(), job.getValue());
    }
    System.exit(areEqual ? 0 : 1);
  }

  private static boolean compareOutputs(String name, Job job) throws Exception {
    List<String> expected = job.listOutputs(new FlinkOperators());
    var surplusByLine = new TreeMap<String, Integer>();
    expected.forEach(line -> surplusByLine.merge(line, -1, Integer::sum));
    job.listOutputs(new EbbOperators()).forEach(line -> surplusByLine.merge(line, 1, Integer::sum));
    surplusByLine.values().removeIf(surplus -> surplus == 0);
    System.out.printf(
        "%-28s %7d outputs of Flink, %d differences %s%n",
        name,
        expected.size(),
        surplusByLine.size(),
        surplusByLine.isEmpty() ? "" : surplusByLine.entrySet().stream().limit(5).toList());
    return surplusByLine.isEmpty() && !expected.isEmpty();
  }
}
