package dev.ebb.simulation;

/** A message at the moment when it is sent. */
public record Transmission(String sourceHost, String targetHost, Object message) {}
