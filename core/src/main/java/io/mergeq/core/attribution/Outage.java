package io.mergeq.core.attribution;

import io.mergeq.core.ledger.BuildId;

/**
 * A period in which every build fails, whatever its targets.
 *
 * @param build a failed check of the mainline
 * @param pausesFunding whether only checks are funded. In a long outage changes are built again, since one may be the fix
 */
public record Outage(long sinceMs, BuildId build, boolean pausesFunding) {}
