package dev.ebb.admin.profile;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * Where one worker's time went.
 *
 * @param engineSeconds the CPU time of Java code outside the calls of the pipeline
 * @param methods the pipeline's own, by descending {@code selfSeconds}
 * @param flameGraph an SVG document
 */
public record Profile(
    int node,
    int seconds,
    double pipelineSeconds,
    double engineSeconds,
    List<MethodTime> methods,
    String flameGraph) {
  /**
   * The time of one method.
   *
   * @param selfSeconds includes its calls of the JDK and of the engine
   * @param totalSeconds also includes the pipeline's other methods that it has called
   */
  public record MethodTime(String method, double selfSeconds, double totalSeconds) {
    private MethodTime add(MethodTime other) {
      return new MethodTime(
          method, selfSeconds + other.selfSeconds, totalSeconds + other.totalSeconds);
    }
  }

  static Profile summarizeSamples(int node, int seconds, List<StackSample> samples) {
    List<StackSample> ownSamples =
        samples.stream().filter(sample -> !sample.frames().isEmpty()).toList();
    var timesByMethod = new TreeMap<String, MethodTime>();
    for (StackSample sample : ownSamples) {
      List<String> methods =
          sample.frames().stream()
              .filter(StackSample.Frame::isOwn)
              .map(StackSample.Frame::method)
              .toList();
      double sampleSeconds = sample.nanos() / 1e9;
      for (String method : Set.copyOf(methods)) {
        double selfSeconds = method.equals(methods.getLast()) ? sampleSeconds : 0;
        timesByMethod.merge(
            method, new MethodTime(method, selfSeconds, sampleSeconds), MethodTime::add);
      }
    }
    return new Profile(
        node,
        seconds,
        sumSeconds(ownSamples),
        sumSeconds(samples) - sumSeconds(ownSamples),
        timesByMethod.values().stream()
            .sorted(Comparator.comparingDouble(MethodTime::selfSeconds).reversed())
            .toList(),
        FlameGraph.renderSvg(ownSamples));
  }

  private static double sumSeconds(List<StackSample> samples) {
    return samples.stream().mapToLong(StackSample::nanos).sum() / 1e9;
  }
}
