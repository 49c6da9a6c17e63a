/** Samples a running worker with JFR, and shows the pipeline's own methods. */
@NullMarked
package dev.ebb.admin.profile;

import org.jspecify.annotations.NullMarked;
