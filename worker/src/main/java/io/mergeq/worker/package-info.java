/** Worker session and build executors. */
@NullMarked
package io.mergeq.worker;

import org.jspecify.annotations.NullMarked;
