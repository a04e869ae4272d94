/** Confines the commands that a submitted change controls: its build and the target command. */
@NullMarked
package io.mergeq.sandbox;

import org.jspecify.annotations.NullMarked;
