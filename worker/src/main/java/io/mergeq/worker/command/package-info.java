/** Real builds: a shell command in a git checkout, under a watchdog process. */
@NullMarked
package io.mergeq.worker.command;

import org.jspecify.annotations.NullMarked;
