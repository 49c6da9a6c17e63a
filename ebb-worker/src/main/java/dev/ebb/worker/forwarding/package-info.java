/**
 * Finds the producers that another node holds back, although it usually forwards their batches. The
 * owner of their partition would otherwise see only silence, and let its watermark pass them.
 */
@NullMarked
package dev.ebb.worker.forwarding;

import org.jspecify.annotations.NullMarked;
