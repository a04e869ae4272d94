/** The inputs of the state machine, and their rejections. */
@NullMarked
package io.mergeq.core.command;

import org.jspecify.annotations.NullMarked;
