/** The commands that submit, read and cancel changes. */
@NullMarked
package io.mergeq.cli.client;

import org.jspecify.annotations.NullMarked;
