/**
 * Weighs the evidence for a failure. {@link io.mergeq.planner.verdict.EvidenceAccount} is the one rule: the leader proposes a verdict
 * once it finds nothing missing, and a policy asks it which builds a path would still need.
 */
@NullMarked
package io.mergeq.planner.verdict;

import org.jspecify.annotations.NullMarked;
