/**
 * Runs builds in the jobs of a CI system.
 *
 * <p>The leader keeps one single-slot session open for each job that may exist, and the planner starts builds on these like
 * on any other session. A build on a session that no job has claimed makes the leader launch a job with a ticket for that
 * session. The first job to present the ticket claims the session through the replicated log, and then is its worker, under
 * the usual lease. Launching is thus free to repeat: every further job is refused.
 */
@NullMarked
package io.mergeq.coordinator.jobs;

import org.jspecify.annotations.NullMarked;
