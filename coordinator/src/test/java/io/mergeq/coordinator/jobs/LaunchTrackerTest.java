package io.mergeq.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.Labels;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.Token;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.SessionId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LaunchTrackerTest {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

    private final List<String> tickets = new ArrayList<>();
    private long nowMs;
    private boolean failing;
    private boolean hasActiveWorker;
    private int freeWorkerSlotCount;
    private Set<SessionId> claimedSessions = Set.of();
    private final LaunchTracker tracker = new LaunchTracker(
            new LauncherConfig(new LauncherConfig.ShellCommand("true"), 10, 2, START_TIMEOUT, List.of(Labels.DEFAULT)),
            (ticket, build) -> {
                tickets.add(ticket.value());
                if (failing) {
                    throw new IOException("the CI system is down");
                }
            },
            session -> new Token(session.value()),
            Runnable::run,
            () -> nowMs);

    @Test
    void launchesOncePerSessionWithinTheRateLimit() {
        JobSessions.WaitingBuild[] builds = {
            createBuild("a", 1, false), createBuild("b", 2, false), createBuild("c", 3, false)
        };

        runStep(0, builds);
        runStep(59_999, builds);
        assertThat(tickets).containsExactly("a", "b");
        runStep(60_000, builds);
        assertThat(tickets).containsExactly("a", "b", "c");
    }

    @Test
    void releasesCancelledBuildAndKeepsItsQueuedJobForTheNext() {
        runStep(0, createBuild("a", 1, false));

        assertThat(runStep(1, createBuild("a", 1, true)))
                .containsExactly(new Command.FinishBuild(
                        new BuildId(1), new SessionId("a"), BuildReport.of(BuildResult.CANCELLED)));
        tracker.launchJobs(new JobSessions(
                1, Set.of(), List.of(new SessionId("a")), List.of(), Set.of(), false, Set.of(), List.of()));
        runStep(2, createBuild("a", 2, false));
        assertThat(tickets).containsExactly("a");
    }

    @Test
    void preemptsBuildWhoseJobNeverStartsAndLaunchesAgain() {
        runStep(0, createBuild("a", 1, false));

        assertThat(runStep(START_TIMEOUT.toMillis() - 1, createBuild("a", 1, false)))
                .isEmpty();
        assertThat(runStep(START_TIMEOUT.toMillis(), createBuild("a", 1, false)))
                .containsExactly(new Command.PreemptBuild(new BuildId(1)));
        runStep(START_TIMEOUT.toMillis() + 1, createBuild("a", 2, false));
        assertThat(tickets).containsExactly("a", "a");
    }

    @Test
    void repeatsFailedLaunchAfterABackoff() {
        failing = true;

        runStep(0, createBuild("a", 1, false));
        runStep(999, createBuild("a", 1, false));
        assertThat(tickets).containsExactly("a");
        runStep(1_000, createBuild("a", 1, false));
        assertThat(tickets).containsExactly("a", "a");
    }

    @Test
    void withdrawsSessionsFromTheSecondRefusalUntilALaunchSucceeds() {
        failing = true;
        hasActiveWorker = true;

        runStep(0, createBuild("a", 1, false));
        assertThat(getLimitAt(1)).isGreaterThanOrEqualTo(Integer.MAX_VALUE);
        runStep(1_000, createBuild("a", 1, false));
        assertThat(getLimitAt(1_001)).isZero();
        assertThat(getLimitAt(60_000)).isOne();
        failing = false;
        runStep(60_000, createBuild("b", 2, false));
        assertThat(getLimitAt(60_001)).isGreaterThanOrEqualTo(Integer.MAX_VALUE);
    }

    @Test
    void withdrawsSessionsWhileNoJobStartsAndAWorkerCanBuild() {
        long timeoutMs = START_TIMEOUT.toMillis();
        runStep(0, createBuild("a", 1, false));
        runStep(timeoutMs, createBuild("a", 1, false));
        assertThat(getLimitAt(timeoutMs)).isEqualTo(Integer.MAX_VALUE);

        hasActiveWorker = true;
        assertThat(getLimitAt(timeoutMs)).isZero();
        runStep(timeoutMs + 30_000, createBuild("b", 2, false));
        assertThat(getLimitAt(nowMs)).isOne();
        claimedSessions = Set.of(new SessionId("b"));
        runStep(nowMs + 1);
        assertThat(getLimitAt(nowMs)).isGreaterThanOrEqualTo(Integer.MAX_VALUE);
    }

    @Test
    void reportsFailedLaunchesUntilOneSucceeds() {
        failing = true;
        runStep(0, createBuild("a", 1, false));
        assertThat(tracker.findProblem()).contains("the CI system accepts no jobs: the CI system is down");

        failing = false;
        runStep(1_000, createBuild("a", 1, false));
        assertThat(tracker.findProblem()).isEmpty();
    }

    @Test
    void reportsJobsThatNeverStartUntilTheEvidenceExpires() {
        runStep(0, createBuild("a", 1, false));
        runStep(START_TIMEOUT.toMillis(), createBuild("a", 1, false));
        assertThat(tracker.findProblem()).contains("the CI system has started no job within 300s");

        runStep(4 * START_TIMEOUT.toMillis());
        assertThat(tracker.findProblem()).isEmpty();
    }

    @Test
    void movesOldestWaitingBuildToIdleWorker() {
        JobSessions.WaitingBuild[] builds = {createBuild("a", 1, false), createBuild("b", 2, false)};
        freeWorkerSlotCount = 1;
        runStep(0, builds);

        assertThat(runStep(29_999, builds)).isEmpty();
        assertThat(runStep(30_000, builds)).containsExactly(new Command.PreemptBuild(new BuildId(1)));
        freeWorkerSlotCount = 0;
        assertThat(runStep(30_001, builds)).isEmpty();
    }

    private List<Command> runStep(long timeMs, JobSessions.WaitingBuild... builds) {
        nowMs = timeMs;
        return tracker.launchJobs(createSessions(builds));
    }

    private JobSessions createSessions(JobSessions.WaitingBuild... builds) {
        return new JobSessions(
                builds.length,
                Set.of(),
                List.of(),
                List.of(builds),
                claimedSessions,
                hasActiveWorker,
                Stream.of(builds)
                        .map(JobSessions.WaitingBuild::id)
                        .limit(freeWorkerSlotCount)
                        .collect(Collectors.toSet()),
                List.of());
    }

    private long getLimitAt(long timeMs) {
        nowMs = timeMs;
        return tracker.getUnclaimedLimit(createSessions());
    }

    private static JobSessions.WaitingBuild createBuild(String session, long id, boolean cancelling) {
        return new JobSessions.WaitingBuild(QueueName.DEFAULT, new SessionId(session), new BuildId(id), cancelling);
    }
}
