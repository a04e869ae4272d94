/** Keeps the queue in agreement with the pull requests of a code host. */
@NullMarked
package io.mergeq.codehost.reconciler;

import org.jspecify.annotations.NullMarked;
