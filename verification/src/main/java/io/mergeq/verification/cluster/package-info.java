/** Checks the promises against what the clients and workers of a real cluster recorded. */
@NullMarked
package io.mergeq.verification.cluster;

import org.jspecify.annotations.NullMarked;
