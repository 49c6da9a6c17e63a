/** The HTTP server, and the routes through which other packages serve requests. */
@NullMarked
package dev.ebb.cli.http;

import org.jspecify.annotations.NullMarked;
