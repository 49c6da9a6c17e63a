/** Step 3: compares worker counts and placements by one objective. */
@NullMarked
package dev.ebb.planner.optimize;

import org.jspecify.annotations.NullMarked;
