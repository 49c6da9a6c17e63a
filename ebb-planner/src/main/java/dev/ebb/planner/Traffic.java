package dev.ebb.planner;

/**
 * The work that the pipeline causes at one ingress rate. Rates are per second.
 *
 * @param chainRates the records that each chain processes
 * @param handoffRates the records that each chain sends to each chain
 * @param bytesPerRecord the bytes attributed to each processed record and each remote handoff end
 * @param messagesPerLink the message rate at each end of a one-way link between two workers
 * @param messagesPerWorker a worker's remaining message rate, for clients and log replication
 */
record Traffic(
    double[] chainRates,
    double[][] handoffRates,
    double bytesPerRecord,
    double messagesPerLink,
    double messagesPerWorker) {}
