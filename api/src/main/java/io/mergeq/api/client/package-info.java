/** The HTTP client, which fails over between coordinators. */
@NullMarked
package io.mergeq.api.client;

import org.jspecify.annotations.NullMarked;
