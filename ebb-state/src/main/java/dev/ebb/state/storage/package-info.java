/** Access to files on the local disk, at peers and in the object store. */
@NullMarked
package dev.ebb.state.storage;

import org.jspecify.annotations.NullMarked;
