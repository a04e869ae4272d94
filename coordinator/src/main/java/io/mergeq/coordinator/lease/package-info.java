/** Worker streams, their leases, and the dispatch of builds to them. Every class is confined to the event loop. */
@NullMarked
package io.mergeq.coordinator.lease;

import org.jspecify.annotations.NullMarked;
