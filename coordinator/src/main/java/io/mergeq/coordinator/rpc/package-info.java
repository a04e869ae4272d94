/** The gRPC adapters between the network and the coordinator's event loop. */
@NullMarked
package io.mergeq.coordinator.rpc;

import org.jspecify.annotations.NullMarked;
