/** The sink that upserts into a PostgreSQL table. */
@NullMarked
package dev.ebb.connectors.jdbc;

import org.jspecify.annotations.NullMarked;
