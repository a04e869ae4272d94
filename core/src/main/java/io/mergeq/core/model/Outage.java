package io.mergeq.core.model;

/**
 * A period in which builds fail whatever their changes and targets.
 *
 * @param build a build that the outage failed
 * @param pausesFunding whether only checks are funded. In a long outage changes are built again, since one may be the fix
 */
public record Outage(long sinceMs, BuildId build, boolean pausesFunding) {}
