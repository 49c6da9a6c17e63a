package dev.ebb.cluster.metadata;

import dev.ebb.cluster.Address;

/** The process that runs a node's coordinator, and has its worker as a child. */
public record CoordinatorProcess(long processId, Address address) {}
