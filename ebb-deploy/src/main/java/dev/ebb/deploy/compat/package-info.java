/** What a deploy checks in a cluster that an earlier release has created. */
@NullMarked
package dev.ebb.deploy.compat;

import org.jspecify.annotations.NullMarked;
