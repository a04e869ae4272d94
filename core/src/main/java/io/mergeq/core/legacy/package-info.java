/**
 * The heuristics that were part of the state machine under rules versions 1 to 4. This package is frozen: it only replays
 * older logs, and serves a cluster until its last coordinator is upgraded.
 */
@NullMarked
package io.mergeq.core.legacy;

import org.jspecify.annotations.NullMarked;
