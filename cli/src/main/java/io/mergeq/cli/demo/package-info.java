/** The command that shows the main job on a temporary cluster. */
@NullMarked
package io.mergeq.cli.demo;

import org.jspecify.annotations.NullMarked;
