/** Authenticated gRPC channels to a coordinator, used by workers and by other coordinators. */
@NullMarked
package io.mergeq.protocol.transport;

import org.jspecify.annotations.NullMarked;
