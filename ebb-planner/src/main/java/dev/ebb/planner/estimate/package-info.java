/** Step 1: estimates the costs, the traffic and each machine's speed from the workers' reports. */
@NullMarked
package dev.ebb.planner.estimate;

import org.jspecify.annotations.NullMarked;
