/** What earlier releases did and stored. Pipelines have no use for this package. */
@NullMarked
package dev.ebb.api.compat;

import org.jspecify.annotations.NullMarked;
