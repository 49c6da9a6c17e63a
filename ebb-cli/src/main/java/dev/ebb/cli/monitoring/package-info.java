/** Health, metrics and the dashboard. */
@NullMarked
package dev.ebb.cli.monitoring;

import org.jspecify.annotations.NullMarked;
