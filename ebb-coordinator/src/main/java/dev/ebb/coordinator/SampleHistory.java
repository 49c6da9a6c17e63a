package dev.ebb.coordinator;

import dev.ebb.coordinator.ClusterOverview.Sample;
import java.util.ArrayList;
import java.util.List;

/** A bounded series of samples, which gets coarser as it grows, until it spans over a day. */
final class SampleHistory {
  static final int MAX_SAMPLE_COUNT = 360;
  private static final double MAX_SAMPLE_SECONDS = 256;

  private List<Sample> samples = new ArrayList<>();
  private double sampleSeconds = 1;

  void add(Sample sample) {
    if (!samples.isEmpty() && samples.getLast().seconds() < sampleSeconds) {
      samples.add(samples.removeLast().mergeWith(sample));
      return;
    }
    if (samples.size() == MAX_SAMPLE_COUNT) {
      freeCapacity();
    }
    samples.add(sample);
  }

  List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  private void freeCapacity() {
    if (sampleSeconds >= MAX_SAMPLE_SECONDS) {
      samples.removeFirst();
      return;
    }
    var merged = new ArrayList<Sample>();
    for (int index = 0; index < samples.size(); index += 2) {
      merged.add(samples.get(index).mergeWith(samples.get(index + 1)));
    }
    samples = merged;
    sampleSeconds *= 2;
  }
}
