/** Changes from submission to verdict, their order and their dependencies. */
@NullMarked
package io.mergeq.core.queue;

import org.jspecify.annotations.NullMarked;
