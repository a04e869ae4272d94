package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.ChangeExplanation.HistoryEntry;
import io.mergeq.api.NextStep;
import io.mergeq.api.NextStep.Actor;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks what an explanation says about the future and the past of a change. */
class NextStepRoutesTest {
    private static final SessionId SESSION = new SessionId("session");
    private static final ChangeId FIRST = new ChangeId("first");
    private static final ChangeId SECOND = new ChangeId("second");

    @AutoClose
    private final ServerFixture server = new ServerFixture();

    private long buildCount;

    @BeforeEach
    void submitConflictingChanges() {
        applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        applyCommand(new Command.OpenSession(SESSION, "worker", 4));
        List.of(FIRST, SECOND).forEach(id -> server.client.submitChange(ServerFixture.createRequest(id.value(), "x")));
    }

    @Test
    void namesTheOperatorOnlyForAWaitThatDoesNotEndByItself() {
        assertThat(explainChange(SECOND).nextStep().actor()).isEqualTo(Actor.NOBODY);

        applyCommand(new Control.SetBudget(0, "admin"));
        assertThat(explainChange(SECOND).nextStep().actor()).isEqualTo(Actor.OPERATOR);

        server.createClient("admin").getControls().pauseLanding("incident");
        assertThat(explainChange(SECOND).nextStep().text())
                .startsWith("An operator should act, not the author.")
                .contains("resumes landing");
    }

    @Test
    void explainsTheHoldOfASuspectBeforeAndAfterItsRelease() {
        runBuild(new Command.FundBuild(SECOND, BuildKind.SPECULATIVE, List.of()), BuildResult.FAILED);
        applyCommand(new Command.HoldSuspect(SECOND));

        ChangeExplanation held = explainChange(SECOND);
        assertThat(held.nextStep().text())
                .startsWith("No action is needed. It is released when the earlier changes on its targets (first)")
                .contains("queue a fix now");
        assertThat(held.buildNotes()).singleElement().satisfies(note -> {
            assertThat(note.builds()).containsExactly("b1");
            assertThat(note.text()).contains("before a hold");
        });

        server.client.cancelChange(FIRST.value());
        server.client.cancelChange(SECOND.value());

        assertThat(explainChange(SECOND).history())
                .map(HistoryEntry::text)
                .satisfiesExactly(
                        text -> assertThat(text).startsWith("Held because it probably causes failed builds"),
                        text -> assertThat(text).startsWith("Released"));
        assertThat(explainChange(FIRST).history()).isEmpty();
    }

    @Test
    void estimatesTheReleaseOfASuspectUnlessLandingIsPaused() {
        landChangeAfterAnHour();
        applyCommand(new Command.HoldSuspect(SECOND));

        ChangeExplanation held = explainChange(SECOND);
        assertThat(held.releaseAtMs()).isGreaterThan(held.timeMs());

        applyCommand(new Control.PauseLanding("incident", "admin", false));
        assertThat(explainChange(SECOND).releaseAtMs()).isNull();
    }

    @Test
    void estimatesTheBuildThatAFurtherRequiredPassNeeds() {
        applyCommand(new Command.RequirePasses(FIRST, 2));
        applyCommand(new Command.FundBuild(FIRST, BuildKind.SPECULATIVE, List.of()));
        landChangeAfterAnHour(new BuildId(++buildCount));
        applyCommand(new Command.FundBuild(FIRST, BuildKind.SPECULATIVE, List.of()));

        ChangeExplanation explanation = explainChange(FIRST);

        assertThat(explanation.estimate().landAtMs()).isGreaterThan(explanation.timeMs());
        assertThat(explanation.nextStep().text()).contains("It needs 2 passed builds");
    }

    @Test
    void estimatesTheBuildThatConfirmsTheFailureOfABlocker() {
        server.service.landProbability = 0.0;
        applyCommand(new Command.FundBuild(FIRST, BuildKind.SPECULATIVE, List.of()));
        BuildId failingBuild = new BuildId(++buildCount);
        runBuild(new Command.FundBuild(SECOND, BuildKind.SPECULATIVE, List.of(FIRST)), BuildResult.PASSED);
        landChangeAfterAnHour();
        applyCommand(new Command.FinishBuild(failingBuild, SESSION, BuildReport.of(BuildResult.FAILED)));
        assertThat(explainChange(SECOND).blockingChain().get(0).change().resolveAtMs())
                .as("a verdict that seems due")
                .isNull();

        applyCommand(new Command.FundBuild(FIRST, BuildKind.SPECULATIVE, List.of()));

        ChangeExplanation explanation = explainChange(SECOND);
        assertThat(explanation.estimate().landAtMs())
                .isGreaterThanOrEqualTo(
                        explanation.timeMs() + Duration.ofHours(1).toMillis())
                .isEqualTo(explanation.blockingChain().get(0).change().resolveAtMs());
    }

    @Test
    void saysWhatReleasesAChangeOfLowPriority() {
        applyCommand(new Command.HoldChanges(List.of(SECOND), HoldReason.DEFERRED));

        assertThat(explainChange(SECOND).nextStep().text()).contains("slots are spare", "mark it urgent");
    }

    @Test
    void listsAFailedGroupAmongTheBuildsOfEachMember() {
        applyCommand(new Command.InitializeGroupSize(8));
        runBuild(
                new Command.FundGroup(List.of(FIRST, SECOND), BuildKind.SPECULATIVE, List.of(), List.of()),
                BuildResult.FAILED);
        runBuild(new Command.FundBuild(FIRST, BuildKind.SPECULATIVE, List.of()), BuildResult.PASSED);

        assertThat(explainChange(FIRST).change().builds())
                .map(build -> build.id() + " " + build.result())
                .containsExactlyInAnyOrder("b1 FAILED", "b2 PASSED");
        ChangeExplanation pending = explainChange(SECOND);
        assertThat(pending.change().builds()).map(BuildDetail::members).containsExactly(List.of("first", "second"));
        assertThat(pending.buildNotes().get(0).text()).contains("fails none of its members");
    }

    @Test
    void givesTheSameStepInTheVerdictAndInItsExplanation() {
        NextStep step = server.client.cancelChange(FIRST.value()).verdict().nextStep();

        assertThat(step.text()).isEqualTo("No action is needed. It does not land unless it is queued again.");
        assertThat(explainChange(FIRST).nextStep()).isEqualTo(step);
    }

    /** Teaches the estimate a build duration. {@code otherBuilds} pass at the same time. */
    private void landChangeAfterAnHour(BuildId... otherBuilds) {
        server.client.submitChange(ServerFixture.createRequest("unrelated", "y"));
        applyCommand(new Command.FundBuild(new ChangeId("unrelated"), BuildKind.SPECULATIVE, List.of()));
        long endMs = System.currentTimeMillis() + Duration.ofHours(1).toMillis();
        for (BuildId build : Lists.asList(new BuildId(++buildCount), otherBuilds)) {
            server.service.applyCommand(
                    endMs, new Command.FinishBuild(build, SESSION, BuildReport.of(BuildResult.PASSED)));
        }
    }

    private void runBuild(Command funding, BuildResult result) {
        applyCommand(funding);
        applyCommand(new Command.FinishBuild(new BuildId(++buildCount), SESSION, BuildReport.of(result)));
    }

    private void applyCommand(Command command) {
        assertThat(server.service.applyCommand(command)).isEmpty();
    }

    private ChangeExplanation explainChange(ChangeId id) {
        return server.client.explainChange(id.value(), Duration.ZERO);
    }
}
