/** Backups: their file format, and the state with which a restored cluster starts. */
@NullMarked
package io.mergeq.coordinator.backup;

import org.jspecify.annotations.NullMarked;
