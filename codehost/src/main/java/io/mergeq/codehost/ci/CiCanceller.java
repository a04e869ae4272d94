package io.mergeq.codehost.ci;

import com.google.common.collect.Maps;
import io.mergeq.codehost.CodeHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/** Stops runs through the API of a CI. Implementations are thread-safe. */
public interface CiCanceller {
    /** For a CI without such an API. */
    CiCanceller UNSUPPORTED = runs -> Maps.toMap(runs, run -> Progress.UNSUPPORTED);

    /** How far a cancellation has come. Only {@link #ENDED} permits the release of a slot. */
    enum Progress {
        /** The run continues until its checks end. */
        UNSUPPORTED,
        /** A rate limit had no room for a request. */
        DEFERRED,
        /** The CI does not know the run, and may still start it. */
        NOT_FOUND,
        /** The CI was asked to stop the run, and has not confirmed its end. */
        STOPPING,
        /** The CI has confirmed that nothing of the run is queued or running. The run may have passed or failed before. */
        ENDED
    }

    /**
     * Asks the CI to stop {@code runs}, and returns the progress of each without waiting. Repeat the call until that is {@link
     * Progress#ENDED}, and keep the branch until then. A new leader can continue where another has stopped.
     *
     * @throws CodeHostException if the CI is unavailable
     * @throws PartialCancellationException if the requests for some runs have failed
     */
    Map<CiRun, Progress> cancelRuns(List<CiRun> runs);

    /** Calls {@code action} for every one of {@code runs}, also if it throws a {@link CodeHostException} for some. */
    static Map<CiRun, Progress> cancelEachRun(List<CiRun> runs, Function<CiRun, Progress> action) {
        Map<CiRun, Progress> progress = new HashMap<>();
        CodeHostException firstError = null;
        for (CiRun run : runs) {
            try {
                progress.put(run, action.apply(run));
            } catch (CodeHostException e) {
                if (Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                firstError = Objects.requireNonNullElse(firstError, e);
            }
        }
        if (firstError != null) {
            throw new PartialCancellationException(firstError, progress);
        }
        return progress;
    }

    /** Returns whether this canceller asks the CI itself, so that it sees the end of a run whose checks report nothing. */
    default boolean readsCi() {
        return false;
    }

    /**
     * Returns those of {@code runs} for which {@link #cancelRuns} would return {@link Progress#ENDED}, if the checks cannot show that, and
     * those that the CI has received and will not build. It stops nothing. Only the same answer to two calls, seconds apart, is certain.
     */
    default Set<CiRun> findEndedRuns(List<CiRun> runs) {
        return Set.of();
    }
}
