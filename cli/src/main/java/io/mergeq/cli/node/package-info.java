/** The commands that run one coordinator or worker in the foreground. */
@NullMarked
package io.mergeq.cli.node;

import org.jspecify.annotations.NullMarked;
