/** The {@code simulate} and {@code workload} commands. */
@NullMarked
package io.mergeq.cli.simulation;

import org.jspecify.annotations.NullMarked;
