/** Turns build and target commands into scripts that report every unhandled failure. */
@NullMarked
package io.mergeq.config.shell;

import org.jspecify.annotations.NullMarked;
