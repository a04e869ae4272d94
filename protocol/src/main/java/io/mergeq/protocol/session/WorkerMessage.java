package io.mergeq.protocol.session;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.SessionLimits;
import io.mergeq.core.model.TestResults;
import java.util.List;

/** A message from a worker to the coordinator that it is connected to. */
public sealed interface WorkerMessage {
    SessionId session();

    /**
     * Requests a lease renewal and the session's build list.
     *
     * @param opening whether the session has never had a lease; only such a heartbeat opens it
     * @param sentAtMs the worker's monotonic time, which the grant echoes
     * @param knownBuilds the running and stopped builds, which need no {@link CoordinatorMessage.StartBuild}
     * @param labels empty only for a worker that cannot run required jobs
     * @param problems at most one of each kind
     * @param failures of running builds. They have no message of their own, because a coordinator of release 0.5 would close the stream
     */
    record Heartbeat(
            SessionId session,
            String workerName,
            int slotCount,
            boolean opening,
            long sentAtMs,
            List<BuildId> knownBuilds,
            List<String> labels,
            List<WorkerProblem> problems,
            SessionLimits limits,
            List<RunFailures> failures)
            implements WorkerMessage {
        public Heartbeat {
            knownBuilds = List.copyOf(knownBuilds);
            labels = List.copyOf(labels);
            problems = List.copyOf(problems);
            failures = List.copyOf(failures);
        }
    }

    /** All tests that have failed so far in the running {@code build}. */
    record RunFailures(BuildId build, List<FailedTest> tests) {
        public RunFailures {
            tests = TestResults.limitFailedTests(tests);
        }
    }

    /**
     * States that a build has stopped or will never start. It is resent until a grant omits the build.
     *
     * @param closesSession whether this also states a {@link CloseSession} for a shutdown. After two separate messages, the
     *     leader could fund a build on the free slot, and lose it
     */
    record ReportBuild(SessionId session, BuildId build, BuildReport report, boolean closesSession)
            implements WorkerMessage {
        public ReportBuild(SessionId session, BuildId build, BuildReport report) {
            this(session, build, report, false);
        }
    }

    /**
     * States that every build of the session has stopped and that none will start.
     *
     * @param shutdown whether the worker was asked to stop, in which case no lost build counts against its change
     */
    record CloseSession(SessionId session, boolean shutdown) implements WorkerMessage {}
}
