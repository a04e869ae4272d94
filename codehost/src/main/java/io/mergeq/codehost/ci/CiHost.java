package io.mergeq.codehost.ci;

import io.mergeq.codehost.CodeHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The CI results that a code host stores. Implementations are thread-safe. Methods block, and throw a {@link CodeHostException}. */
public interface CiHost {
    /**
     * Reads {@code runs}, and omits those for which the host's rate limits have no room now, so the most urgent belong first. It may
     * also omit a run that alone cannot be read. A commit that the host lacks has no reports.
     */
    Map<CiRun, CiObservation> readObservations(List<CiRun> runs);

    /** Like {@link #readObservations}, but returns the state of each run. */
    default Map<CiRun, CiRunState> readStates(List<CiRun> runs) {
        return readObservations(runs).entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> CiRunEvaluator.computeState(entry.getKey(), entry.getValue())));
    }

    /** Returns the time between two reads at which the host's rate limit omits no run. */
    default Duration getMinReadInterval() {
        return Duration.ZERO;
    }

    /** Returns how many branches one push should update. Gitea takes 0.1 s for each, and starts none until it has all. */
    default int getMaxBranchesPerPush() {
        return 50;
    }

    /** Returns how many runs of {@code reporter} one push may start without exceeding a limit of the host's CI. It can change. */
    default int getMaxRunsPerPush(CiReporter reporter) {
        return Integer.MAX_VALUE;
    }

    /** Returns the canceller for runs whose reporter is {@link CiReporter.Actions}. */
    CiCanceller getActionsCanceller();
}
