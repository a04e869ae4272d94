/** JSON types of the HTTP API and the event log, and the failover client. */
@NullMarked
package io.mergeq.api;

import org.jspecify.annotations.NullMarked;
