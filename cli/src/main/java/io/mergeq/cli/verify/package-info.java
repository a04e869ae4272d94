/** Checks the records of clients, workers and coordinators against each other and against the promises. */
@NullMarked
package io.mergeq.cli.verify;

import org.jspecify.annotations.NullMarked;
