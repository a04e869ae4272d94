package io.mergeq.planner.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Outage;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExternalFailuresTest {
    private static final SessionId SESSION = new SessionId("session");
    private static final ChangeId CHANGE = new ChangeId("change");
    private static final List<String> BROKEN_TARGETS = List.of("broken");
    private static final long BUILD_DURATION_MS = 600_000;

    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private final QueueView queue = machine.getView();
    private final Planner planner = Policy.ADAPTIVE.createPlanner(queue, List.of());
    private long nowMs;

    @BeforeEach
    void submitChanges() {
        applyCommand(new Command.InitializeQueue(100));
        applyCommand(new Command.OpenSession(SESSION, "worker", 100));
        submitChange(new ChangeId("dependency"), "other");
        IntStream.range(0, 15).forEach(index -> submitChange(new ChangeId("other" + index), "other" + index));
        submitChange(CHANGE, "broken", "other", "sound");
    }

    @Test
    void faultOfTheMainlineClearsAChangeThatFailedBeforeIt() {
        reportAndPreempt("broken");
        assertThat(getLandProbability()).isLessThan(0.5);

        declareFault();
        assertThat(getLandProbability()).isGreaterThan(0.85);

        verifyMainline();
        assertThat(getLandProbability()).isGreaterThan(0.85);
    }

    @Test
    void failuresOnABrokenTargetAreNoEvidence() {
        declareFault();

        reportAndPreempt("broken");
        finishBuild(fundBuild(), BuildResult.FAILED, BROKEN_TARGETS);
        finishBuild(fundBuild(), BuildResult.FAILED, List.of());

        assertThat(getLandProbability()).isGreaterThan(0.85);
    }

    @Test
    void failureOnAnotherTargetOutlastsTheFault() {
        declareFault();
        reportAndPreempt("broken", "sound");

        verifyMainline();

        assertThat(getLandProbability()).isLessThan(0.5);
    }

    @Test
    void changeIsBuiltAgainAfterManyFailuresOnABrokenTarget() {
        applyCommand(new Command.FundBuild(new ChangeId("other0"), BuildKind.SPECULATIVE, List.of()));
        nowMs += BUILD_DURATION_MS;
        finishBuild(new BuildId(queue.getLastBuildId()), BuildResult.PASSED, List.of());
        declareFault();
        IntStream.range(0, 6).forEach(index -> reportAndPreempt("broken"));
        assertThat(isPathFunded()).isFalse();

        nowMs += 2 * BUILD_DURATION_MS;

        assertThat(isPathFunded()).isTrue();
    }

    @Test
    void quarantineDiscardsWhatCancelledBuildsOfItsWorkerReported() {
        BuildId build = reportAndPreempt("sound");

        applyCommand(new AttributionCommand.QuarantineWorker("worker", build, List.of("sound"), CHANGE, null));

        assertThat(getLandProbability()).isGreaterThan(0.85);
    }

    @Test
    void endOfAnOutageDiscardsWhatCancelledBuildsReported() {
        BuildId build = reportAndPreempt("sound");

        applyCommand(new AttributionCommand.SetOutage(new Outage(nowMs, build, /* pausesFunding= */ true)));
        applyCommand(new AttributionCommand.SetOutage(null));

        assertThat(getLandProbability()).isGreaterThan(0.85);
    }

    private boolean isPathFunded() {
        return planner.planRound(nowMs).stream()
                .anyMatch(command -> command instanceof Command.FundBuild funding
                        && funding.equals(new Command.FundBuild(CHANGE, BuildKind.SPECULATIVE, List.of())));
    }

    private BuildId reportAndPreempt(String... failedTargets) {
        BuildId build = fundBuild();
        applyCommand(new Command.ReportFailures(
                build,
                SESSION,
                Stream.of(failedTargets)
                        .map(target -> new FailedTest(target, "test", ""))
                        .toList()));
        applyCommand(new Command.PreemptBuild(build));
        finishBuild(build, BuildResult.CANCELLED, List.of());
        return build;
    }

    private BuildId fundBuild() {
        applyCommand(new Command.FundBuild(CHANGE, BuildKind.SPECULATIVE, List.of()));
        return new BuildId(queue.getLastBuildId());
    }

    private void declareFault() {
        BuildId check = runCheck(BuildResult.FAILED, BROKEN_TARGETS);
        applyCommand(new AttributionCommand.DeclareMainlineFault(check, /* isBreakage= */ true));
    }

    private void verifyMainline() {
        applyCommand(new AttributionCommand.VerifyMainline(runCheck(BuildResult.PASSED, List.of())));
    }

    private BuildId runCheck(BuildResult result, List<String> failedTargets) {
        applyCommand(new AttributionCommand.FundCheck(
                AttributionCheck.Purpose.BASELINE, BROKEN_TARGETS, CHANGE, SESSION, null));
        BuildId check = new BuildId(queue.getLastBuildId());
        finishBuild(check, result, failedTargets);
        return check;
    }

    private void finishBuild(BuildId build, BuildResult result, List<String> failedTargets) {
        applyCommand(new Command.FinishBuild(build, SESSION, new BuildReport(result, failedTargets, "")));
    }

    private void submitChange(ChangeId id, String... targets) {
        ChangeSpec spec = new ChangeSpec(id, "author", "", List.of(targets), 10, null);
        applyCommand(new Command.SubmitChange(
                new Submission(spec, new Payload("test", "", List.of()), "author", id.value())));
    }

    private double getLandProbability() {
        return planner.getLandProbability(queue.findPendingChange(CHANGE));
    }

    private void applyCommand(Command command) {
        Transition transition = machine.applyCommand(nowMs, command);
        assertThat(transition.rejection()).isNull();
        planner.observeTransition(transition);
    }
}
