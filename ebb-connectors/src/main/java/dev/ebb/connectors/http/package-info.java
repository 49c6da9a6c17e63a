/** The sink that posts each record to a URL. */
@NullMarked
package dev.ebb.connectors.http;

import org.jspecify.annotations.NullMarked;
