package dev.ebb.simulation;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One host with one process, whose disks outlive a crash. */
public final class Machine {
  private final String host;
  private final Scheduler scheduler;
  private final Fabric fabric;
  private final Map<String, SimulatedDisk> disks = new LinkedHashMap<>();
  private final List<SimulatedLoop> loops = new ArrayList<>();
  private SimulatedNetwork network;
  private boolean isPaused;

  Machine(String host, Scheduler scheduler, Fabric fabric) {
    this.host = host;
    this.scheduler = scheduler;
    this.fabric = fabric;
    network = fabric.attach(host);
    createLoop();
  }

  public String getHost() {
    return host;
  }

  /** Returns the first loop of the current process. */
  public EventLoop getLoop() {
    return loops.getFirst();
  }

  /** Adds a loop to the current process. */
  public EventLoop createLoop() {
    var loop = new SimulatedLoop(scheduler);
    loop.setPaused(isPaused);
    loops.add(loop);
    return loop;
  }

  public Network getNetwork() {
    return network;
  }

  /** Returns the directory {@code name}, which is empty at first. */
  public SimulatedDisk getDisk(String name) {
    return disks.computeIfAbsent(name, _ -> new SimulatedDisk());
  }

  /** Stops the loops, resets the connections, drops unsynced writes, and starts a new process. */
  public void crash() {
    loops.forEach(SimulatedLoop::stop);
    loops.clear();
    network.crash();
    network = fabric.attach(host);
    disks.values().forEach(SimulatedDisk::crash);
    isPaused = false;
    createLoop();
  }

  /** Suspends the process. Its connections stay open, and its clock keeps running. */
  public void pause() {
    setPaused(true);
  }

  public void resume() {
    setPaused(false);
  }

  /** Deletes every file of every disk. */
  public void wipeDisks() {
    disks.values().forEach(SimulatedDisk::wipe);
  }

  private void setPaused(boolean newValue) {
    isPaused = newValue;
    loops.forEach(loop -> loop.setPaused(newValue));
  }

  @Override
  public String toString() {
    return host;
  }
}
