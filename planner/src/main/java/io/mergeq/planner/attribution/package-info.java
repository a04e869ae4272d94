/**
 * The leader's heuristics about failures that no change caused: when to check the mainline, quarantine a worker or declare an
 * outage. They are proposals, so tuning them needs no new rules version. See journal/attribution-proposals.md.
 */
@NullMarked
package io.mergeq.planner.attribution;

import org.jspecify.annotations.NullMarked;
