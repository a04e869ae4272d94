package io.mergeq.api;

import java.util.List;

/**
 * The consequences of continuing without the lost coordinators.
 *
 * @param confirmed whether the recovery has started
 * @param majorityLost whether the lost coordinators could acknowledge requests that no intact survivor has
 * @param possibleLoss states which acknowledged requests could be lost
 */
public record RecoveryReport(boolean confirmed, List<String> survivors, boolean majorityLost, String possibleLoss) {}
