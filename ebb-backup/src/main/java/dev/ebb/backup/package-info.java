/** Backups of a running cluster, and their restore. See docs/guide/backup.md. */
@NullMarked
package dev.ebb.backup;

import org.jspecify.annotations.NullMarked;
