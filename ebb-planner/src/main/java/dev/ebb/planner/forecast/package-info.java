/** Step 2: forecasts the input rate from its trend and its periodic pattern. */
@NullMarked
package dev.ebb.planner.forecast;

import org.jspecify.annotations.NullMarked;
