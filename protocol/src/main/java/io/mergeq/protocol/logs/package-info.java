/** The transfer format of build logs. */
@NullMarked
package io.mergeq.protocol.logs;

import org.jspecify.annotations.NullMarked;
