/** The HTTP API. Each resource has one class of routes, which {@code HttpServer} registers. */
@NullMarked
package io.mergeq.coordinator.http;

import org.jspecify.annotations.NullMarked;
