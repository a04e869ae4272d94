package io.mergeq.worker;

import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildRequest;
import java.util.function.Consumer;

/**
 * Runs builds. Its methods are called on the worker's event loop and must not block. Once an executor is constructed, no
 * build of an earlier process with the same data directory may be running.
 */
public interface BuildExecutor {
    /** A build that has started and has not reported yet. */
    interface RunningBuild {
        /** Requests an orderly stop, which may take time. */
        void cancelBuild();

        /** Stops the build as fast as possible, because its session is ending. It reports {@code LOST}. */
        void abortBuild();

        /** Moves the time, on the event loop's clock, by which the build must stop even if the worker is paused. */
        void extendDeadline(long deadlineMs);
    }

    /**
     * Starts a build. An infrastructure error is reported as {@code LOST}, not thrown.
     *
     * @param deadlineMs see {@link RunningBuild#extendDeadline}
     * @param onStopped called once, on the event loop and after this method has returned, when the build no longer uses
     *     its slot
     */
    RunningBuild startBuild(BuildRequest request, long deadlineMs, Consumer<BuildReport> onStopped);
}
