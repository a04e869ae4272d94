/** Fixtures for tests that run the packaged {@code mergeq} command as real processes. */
@NullMarked
package io.mergeq.cli.testing;

import org.jspecify.annotations.NullMarked;
