package dev.ebb.planner;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an ingress rate would need, given the present costs and key distribution.
 *
 * @param sustainableRate {@code rate}, or less if no worker count sustains it
 * @param workerCount the workers for {@code sustainableRate}, at about {@code targetLoad}
 * @param loads each term's load, summed over those workers
 * @param limit why more workers would not sustain {@code rate}, or null if these do
 */
public record CapacityEstimate(
    double rate,
    double sustainableRate,
    int workerCount,
    double targetLoad,
    Map<CostTerm, Double> loads,
    @Nullable String limit) {}
