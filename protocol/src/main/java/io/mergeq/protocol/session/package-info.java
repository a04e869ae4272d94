/** The messages between a worker and a coordinator. Each may be lost, delayed, reordered or repeated. */
@NullMarked
package io.mergeq.protocol.session;

import org.jspecify.annotations.NullMarked;
