package io.mergeq.coordinator.ci;

import io.mergeq.codehost.ci.CiHost;
import io.mergeq.config.CiConfig;
import io.mergeq.git.ci.BuildBranches;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * The limits of one queue's driver.
 *
 * @param timeoutMs the time after a check's start at which the CI stops it, if it does
 * @param startTimeoutMs the time after which a run that has not started is a problem
 * @param failsFast see {@link CiConfig#failsFast}
 * @param pollIntervalMs the time between two reads of a run without a webhook
 * @param minReadIntervalMs the time between any two reads
 */
record CiSettings(
        OptionalLong timeoutMs,
        long startTimeoutMs,
        boolean failsFast,
        long pollIntervalMs,
        long minReadIntervalMs,
        int maxBranchesPerPush) {
    static CiSettings create(CiConfig config, Duration pollInterval, CiHost host) {
        return new CiSettings(
                config.timeout().stream().mapToLong(Duration::toMillis).findFirst(),
                config.startTimeout().toMillis(),
                config.failsFast(),
                pollInterval.toMillis(),
                host.getMinReadInterval().toMillis(),
                Math.min(host.getMaxBranchesPerPush(), BuildBranches.MAX_BRANCHES_PER_PUSH));
    }
}
