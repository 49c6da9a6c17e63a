/** Lets a process that is not a worker, such as the HTTP server, use the topics of the workers. */
@NullMarked
package dev.ebb.gateway.rpc;

import org.jspecify.annotations.NullMarked;
