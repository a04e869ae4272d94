/** Git fixtures for the tests of every module. */
@NullMarked
package io.mergeq.git.testing;

import org.jspecify.annotations.NullMarked;
