/** Leader logic, leases, dispatch, history store and HTTP server. */
@NullMarked
package io.mergeq.coordinator;

import org.jspecify.annotations.NullMarked;
