package io.mergeq.worker;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.FailedTest;
import io.mergeq.protocol.session.WorkerProblem;
import java.util.List;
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

        /** Returns the failures so far, within the limits of {@code TestResults}. A later call only appends to them. */
        default List<FailedTest> listFailedTests() {
            return List.of();
        }
    }

    /**
     * Starts a build. An infrastructure error is reported as {@code LOST}, not thrown.
     *
     * @param deadlineMs see {@link RunningBuild#extendDeadline}
     * @param onStopped called once, on the event loop and after this method has returned, when the build no longer uses
     *     its slot
     */
    RunningBuild startBuild(BuildRequest request, long deadlineMs, Consumer<BuildReport> onStopped);

    /** Returns the current problems, at most one of each kind. */
    default List<WorkerProblem> listProblems() {
        return List.of();
    }

    /** See {@link SessionLimits#unreachableRepositories}. */
    default List<String> listUnreachableRepositories() {
        return List.of();
    }
}
