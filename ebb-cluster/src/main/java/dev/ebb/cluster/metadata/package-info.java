/** What the coordinators agree on through Raft, and the commands that change it. */
@NullMarked
package dev.ebb.cluster.metadata;

import org.jspecify.annotations.NullMarked;
