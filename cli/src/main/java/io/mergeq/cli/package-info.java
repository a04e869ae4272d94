/** The mergeq command and the local cluster launcher. */
@NullMarked
package io.mergeq.cli;

import org.jspecify.annotations.NullMarked;
