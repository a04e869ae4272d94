/** Runs the test classes of all modules from one pool, longest first, each in a JVM of JUnit's console launcher. */
@NullMarked
package io.mergeq.testpool;

import org.jspecify.annotations.NullMarked;
