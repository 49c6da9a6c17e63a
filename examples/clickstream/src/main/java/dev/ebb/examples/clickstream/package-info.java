/** Counts page views and sessions in event time. */
@NullMarked
package dev.ebb.examples.clickstream;

import org.jspecify.annotations.NullMarked;
