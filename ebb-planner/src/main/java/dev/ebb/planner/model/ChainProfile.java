package dev.ebb.planner.model;

import dev.ebb.cluster.metadata.Deployment;

/**
 * The work of one chain.
 *
 * @param relativeRate the records that it processes per ingress record
 * @param recordBytes the size of each
 * @param selectivities the records that it sends to each chain, per record that it processes
 * @param outputShare the fraction of the pipeline's outputs whose path includes it
 */
public record ChainProfile(
    Deployment.ChainDescriptor descriptor,
    double relativeRate,
    double recordBytes,
    double[] selectivities,
    double outputShare) {
  public String getName() {
    return String.join("+", descriptor.stageNames());
  }
}
