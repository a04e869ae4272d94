/** Identifies the users of the HTTP API: permanent tokens, sessions and sign-in links. */
@NullMarked
package io.mergeq.coordinator.auth;

import org.jspecify.annotations.NullMarked;
